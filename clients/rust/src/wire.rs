//! The agent's frames, which docs/agent.md specifies.

use std::io::{self, Read};

use crate::Error;

pub(crate) const HELLO: u8 = 1;
pub(crate) const WELCOME: u8 = 2;
pub(crate) const CHECK: u8 = 3;
pub(crate) const ROSTER: u8 = 4;
pub(crate) const ASK: u8 = 7;
pub(crate) const ANSWER: u8 = 8;
pub(crate) const GOODBYE: u8 = 11;
pub(crate) const RESULT: u8 = 17;
pub(crate) const CANCEL: u8 = 18;
const LOOKUP: u8 = 24;
const STALE: u8 = 64;

const VERSION: u8 = 2;
/// The version, kind, session and serial, which a frame's length counts.
const HEADER_BYTES: usize = 18;
const MAX_POSITION_BYTES: usize = 60_000;

/// Where a range was when the coordinator was asked. Send the cluster, the range and both versions
/// with each request to a storage node.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Route {
    /// The cluster's ID.
    pub cluster: u64,
    /// The range's ID.
    pub range: u64,
    /// Rises with each split or merge.
    pub version: u64,
    /// Rises with each change of replicas.
    pub conf_version: u64,
    /// The first [position](position_of) in the range.
    pub start: Vec<u8>,
    /// The first position after the range, or nothing for the end of all keys.
    pub end: Vec<u8>,
    /// At least one, and the leader first.
    pub replicas: Vec<Replica>,
}

/// One copy of a range.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Replica {
    /// The replica's ID.
    pub id: u64,
    /// The ID of its storage node.
    pub node: u64,
    /// That node's HOST:PORT.
    pub address: String,
}

impl Route {
    /// The replica to call.
    pub fn leader(&self) -> &Replica {
        &self.replicas[0]
    }

    /// Says whether the range holds a key.
    pub fn contains(&self, key: &[u8]) -> bool {
        let position = position_of(key);
        self.start <= position && (self.end.is_empty() || position < self.end)
    }
}

/// Returns a key's place among the bounds of routes, which is TiKV's encoding of it.
pub fn position_of(key: &[u8]) -> Vec<u8> {
    let mut position = Vec::with_capacity((key.len() / 8 + 1) * 9);
    for at in (0..=key.len()).step_by(8) {
        let group = &key[at..key.len().min(at + 8)];
        position.extend(group);
        position.extend(&[0; 8][group.len()..]);
        position.push(247 + group.len() as u8);
    }
    position
}

pub(crate) struct Frame {
    pub(crate) kind: u8,
    pub(crate) serial: u64,
    pub(crate) body: Vec<u8>,
}

impl Frame {
    pub(crate) fn read(stream: &mut impl Read) -> io::Result<Self> {
        let mut head = [0; 2 + HEADER_BYTES];
        stream.read_exact(&mut head)?;
        let length = usize::from(u16::from_le_bytes([head[0], head[1]]));
        if head[2] != VERSION || length < HEADER_BYTES {
            return Err(refusal("what listens there is not a Meridian agent"));
        }
        let mut body = vec![0; length - HEADER_BYTES];
        stream.read_exact(&mut body)?;
        Ok(Self { kind: head[3], serial: number(&head[12..])?, body })
    }
}

/// An error that fails the waiting calls, since another connection would do no better.
pub(crate) fn refusal(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

pub(crate) fn push_frame(frames: &mut Vec<u8>, kind: u8, serial: u64, body: &[u8]) {
    frames.extend(((HEADER_BYTES + body.len()) as u16).to_le_bytes());
    frames.extend([VERSION, kind]);
    frames.extend([0; 8]);
    frames.extend(serial.to_le_bytes());
    frames.extend(body);
}

/// Reads a Welcome or an Answer.
pub(crate) fn number(mut body: &[u8]) -> io::Result<u64> {
    let mut bytes = [0; 8];
    body.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

/// Returns the kind and the body of a lookup.
pub(crate) fn lookup(position: &[u8], failed: Option<&Route>) -> Result<(u8, Vec<u8>), Error> {
    if position.len() > MAX_POSITION_BYTES {
        let why = "that key is too long: Meridian stores keys of up to 8 KiB";
        return Err(Error::BadInput(why.into()));
    }
    let mut body = Vec::new();
    push_varint(&mut body, position.len() as u64);
    body.extend(position);
    let route = match failed {
        Some(route) => route,
        None => return Ok((LOOKUP, body)),
    };
    for value in [route.range, route.version, route.conf_version, route.leader().node] {
        push_varint(&mut body, value);
    }
    Ok((STALE, body))
}

fn push_varint(body: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        body.push(value as u8 | 0x80);
        value >>= 7;
    }
    body.push(value as u8);
}

/// Reads the outcome of a lookup.
pub(crate) fn route(cluster: u64, outcome: &[u8]) -> Result<Route, Error> {
    let malformed = || Error::Refused("the agent has sent a malformed route".into());
    match outcome.split_first() {
        Some((0, route)) => Fields(route).route(cluster).ok_or_else(malformed),
        Some((_, why)) => Err(Error::Refused(String::from_utf8_lossy(why).into())),
        None => Err(malformed()),
    }
}

/// What is left of a route.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    fn route(&mut self, cluster: u64) -> Option<Route> {
        let route = Route {
            cluster,
            range: self.varint()?,
            version: self.varint()?,
            conf_version: self.varint()?,
            start: self.string()?,
            end: self.string()?,
            replicas: (0..self.varint()?).map(|_| self.replica()).collect::<Option<_>>()?,
        };
        (!route.replicas.is_empty()).then_some(route)
    }

    fn replica(&mut self) -> Option<Replica> {
        Some(Replica {
            id: self.varint()?,
            node: self.varint()?,
            address: String::from_utf8_lossy(&self.string()?).into(),
        })
    }

    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let (byte, rest) = self.0.split_first()?;
            self.0 = rest;
            value |= u64::from(byte & 0x7F) << shift;
            if *byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn string(&mut self) -> Option<Vec<u8>> {
        let length = usize::try_from(self.varint()?).ok()?;
        let string = self.0.get(..length)?.to_vec();
        self.0 = &self.0[length..];
        Some(string)
    }
}

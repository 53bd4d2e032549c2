//! Drives the Rust client. Package agenttest describes the commands.

use std::future::Future;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake};
use std::time::{Duration, Instant};
use std::{io, thread};

use meridian_client::{Client, Error, Hold, Route};

struct Driver {
    client: Client,
    holds: Mutex<Vec<(u64, Hold)>>,
    located: Mutex<Option<Route>>,
}

fn main() {
    let client = Client::from_env().with_timeout(Duration::from_secs(120));
    let driver = Arc::new(Driver { client, holds: Mutex::default(), located: Mutex::default() });
    for line in io::stdin().lines().map(Result::unwrap) {
        let driver = driver.clone();
        thread::spawn(move || {
            let words: Vec<_> = line.split(' ').collect();
            match driver.run(words[1], &words[2..]) {
                Ok(result) => println!("{} ok {}", words[0], result.join(" ")),
                Err(error) => println!("{} error {error:?}", words[0]),
            }
        });
    }
}

impl Driver {
    fn run(&self, command: &str, args: &[&str]) -> Result<Vec<String>, Error> {
        let number = |at: usize| args[at].parse::<u64>().unwrap();
        let hasty = || self.client.with_timeout(Duration::from_millis(number(1)));
        let numbers: Result<Vec<u64>, Error> = match command {
            "timestamps" => Ok(vec![hasty().timestamps(number(0) as u32)?.start]),
            "burst" => {
                let calls: Vec<_> =
                    (0..number(0)).map(|_| self.client.request_timestamps(1)).collect();
                calls.into_iter().map(block_on).collect()
            }
            "locate" => return Ok(self.describe(hasty().locate(&key(args[0]))?, args[0])),
            "relocate" => {
                let failed = self.located.lock().unwrap().clone().unwrap();
                return Ok(self.describe(self.client.relocate(&key(args[0]), &failed)?, args[0]));
            }
            "scan" => {
                self.client.scan(&key(args[0]), &key(args[1])).map(|r| Ok(r?.range)).collect()
            }
            "hold" => {
                self.holds.lock().unwrap().push((number(0), self.client.hold(number(0))));
                Ok(vec![])
            }
            "release" => {
                let mut holds = self.holds.lock().unwrap();
                let at = holds.iter().position(|(ts, _)| *ts == number(0)).unwrap();
                drop(holds.remove(at));
                Ok(vec![])
            }
            _ => Ok(self.load(number(0), number(1), number(2))),
        };
        Ok(numbers?.iter().map(u64::to_string).collect())
    }

    fn load(&self, threads: u64, per_s: u64, seconds: u64) -> Vec<u64> {
        let began = Instant::now();
        let timed = &|call: u64| {
            let due = Duration::from_nanos(call * 1_000_000_000 / per_s);
            thread::sleep(due.saturating_sub(began.elapsed()));
            let asked = Instant::now();
            self.client.timestamp().unwrap();
            asked.elapsed().as_nanos() as u64
        };
        thread::scope(|scope| {
            let calls = |first| (first..per_s * seconds).step_by(threads as usize).map(timed);
            let work: Vec<_> = (0..threads)
                .map(|first| scope.spawn(move || calls(first).collect::<Vec<_>>()))
                .collect();
            work.into_iter().flat_map(|waits| waits.join().unwrap()).collect()
        })
    }

    fn describe(&self, route: Route, wanted: &str) -> Vec<String> {
        let hex = |bytes: &[u8]| bytes.iter().map(|b| format!("{b:02x}")).collect::<String>();
        let Route { cluster, range, version, conf_version, start, end, replicas, .. } = &route;
        let mut words = vec![
            format!("{cluster} {range} {version} {conf_version} x{} x{}", hex(start), hex(end)),
            route.contains(&key(wanted)).to_string(),
        ];
        words.extend(replicas.iter().map(|r| format!("{}/{}/{}", r.id, r.node, r.address)));
        *self.located.lock().unwrap() = Some(route);
        words
    }
}

fn key(text: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&text[at..at + 2], 16).unwrap();
    (1..text.len()).step_by(2).map(byte).collect()
}

struct Unpark(thread::Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

fn block_on<F: Future + Unpin>(mut future: F) -> F::Output {
    let waker = Arc::new(Unpark(thread::current())).into();
    loop {
        match Pin::new(&mut future).poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::park(),
        }
    }
}

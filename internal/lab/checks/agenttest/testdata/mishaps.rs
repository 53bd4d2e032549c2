//! Plays one mishap, which its argument names, on the Rust client. See mishaps_test.go.

use std::future::Future;
use std::path::Path;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::task::{Context, Wake};
use std::time::Duration;
use std::{env, ptr, thread};

use meridian_client::{Client, Error};

extern "C" {
    fn alarm(seconds: u32) -> u32;
    fn fork() -> i32;
    fn waitpid(child: i32, status: *mut i32, options: i32) -> i32;
    fn write(file: i32, bytes: *const u8, count: usize) -> isize;
    fn _exit(status: i32) -> !;
}

fn main() {
    let client = Client::from_env().with_timeout(Duration::from_secs(60));
    match env::args().nth(1).unwrap().as_str() {
        "forks" => forks(&client),
        "forks-often" => forks_often(&client),
        _ => panicking_waker(&client),
    }
    let _hold = client.hold(7);
    println!("holding");
    while Path::new(&env::var("KEEP_HOLDING").unwrap()).exists() {
        thread::sleep(Duration::from_millis(10));
    }
}

/// Takes no lock, which a fork could copy.
fn report(client: &Client, count: u32) {
    let run = client.timestamps(count).unwrap();
    let line = format!("{} {}\n", run.start, run.end - 1);
    unsafe { write(1, line.as_ptr(), line.len()) };
}

/// Forks while another thread calls. Each child asks for shorter runs, and drops all it inherited.
fn forks(client: &Client) {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        report(client, 10);
        let has_started = Arc::new(AtomicBool::new(false));
        let (started, is_done) = (has_started.clone(), &is_done);
        scope.spawn(move || {
            while !is_done.load(SeqCst) {
                report(client, 10);
                started.store(true, SeqCst);
            }
        });
        // The standard library has a lock of its own while a thread starts.
        while !has_started.load(SeqCst) {
            thread::yield_now();
        }
        let mut status = 0;
        for _ in 0..30 {
            let (hold, waiting) = (client.hold(9), client.request_timestamps(10));
            let child = unsafe { fork() };
            if child == 0 {
                let is_refused = matches!(waiting.wait(), Err(Error::Refused(_)));
                drop(hold);
                (0..20).for_each(|_| report(client, 1));
                unsafe { _exit(i32::from(!is_refused)) }
            }
            unsafe { waitpid(child, ptr::addr_of_mut!(status), 0) };
            if status != 0 {
                break;
            }
        }
        is_done.store(true, SeqCst);
        assert_eq!(status, 0, "a child has failed");
    });
}

/// Forks while other threads do nothing but enter the client, so that they often have its locks.
/// With this many, about one fork in thirty finds a lock taken.
fn forks_often(client: &Client) {
    const THREADS: usize = 8;
    let is_done = AtomicBool::new(false);
    let (started, mut status) = (Barrier::new(THREADS + 1), 0);
    report(client, 1);
    thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                started.wait();
                while !is_done.load(SeqCst) {
                    drop(client.request_timestamps(0));
                }
            });
        }
        started.wait();
        for _ in 0..300 {
            let child = unsafe { fork() };
            if child == 0 {
                unsafe { alarm(60) };
                drop(client.request_timestamps(0));
                unsafe { _exit(0) }
            }
            unsafe { waitpid(child, ptr::addr_of_mut!(status), 0) };
            if status != 0 {
                break;
            }
        }
        is_done.store(true, SeqCst);
        assert_eq!(status, 0, "a child has hung or failed");
    });
}

struct Panics(AtomicBool);

impl Wake for Panics {
    fn wake(self: Arc<Self>) {
        self.0.store(true, SeqCst);
        panic!("this waker's runtime has shut down");
    }
}

fn panicking_waker(client: &Client) {
    let panics = Arc::new(Panics(AtomicBool::new(false)));
    let waker = panics.clone().into();
    while !panics.0.load(SeqCst) {
        let mut call = client.request_timestamps(1);
        let _ = Pin::new(&mut call).poll(&mut Context::from_waker(&waker));
        thread::sleep(Duration::from_millis(10));
    }
    report(client, 1);
}

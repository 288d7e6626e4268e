//! The boundary with `web/src/audit/module.ts`.
//!
//! A message is a list of byte strings, of which the first is JSON. The module sends requests, each with a number,
//! and the script answers each once. The script writes only into memory that the module has just set aside for it.

#![allow(unsafe_code, reason = "WebAssembly's imports and exports are foreign functions")]

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Seek, SeekFrom},
    path::PathBuf,
    sync::Arc,
    time::Instant,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    channel::oneshot,
    executor::LocalPool,
    future::{LocalBoxFuture, join},
    task::LocalSpawnExt,
};
use parmix_crypto::MemberId;
use parmix_download::{Get, NodeError};
use parmix_protocol::Round;
use parmix_record::{Error, folder::Files};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Audit, Estimate, FromNodes, HelperWorker, Host, News, Passed, Verdict, sample_work};

/// A helper reads one batch's roots while it writes those of the next. This holds both, for the answers of 2.4
/// million ballots. Less can only cost time.
const ROOT_CACHE_BYTES: usize = 40 << 20;

#[link(wasm_import_module = "host")]
unsafe extern "C" {
    /// Copies out the next part of a request.
    fn add_part(start: *const u8, len: usize);
    /// Ends a request.
    safe fn send(number: u32);
    /// Fills `len` bytes from a saved file. Returns 0 if it cannot.
    fn read_file(file: usize, offset: f64, start: *mut u8, len: usize) -> u32;
}

thread_local! {
    static TASKS: RefCell<LocalPool> = RefCell::default();
    static LAST_NUMBER: Cell<u32> = const { Cell::new(0) };
    static LAST_TRANSFER: Cell<u32> = const { Cell::new(0) };
    static STARTED: Instant = Instant::now();
    static UNANSWERED: RefCell<BTreeMap<u32, oneshot::Sender<Vec<Bytes>>>> = RefCell::default();
    static INCOMING: RefCell<Vec<Vec<u8>>> = RefCell::default();
}

#[derive(Serialize)]
#[serde(tag = "request", content = "with", rename_all = "kebab-case")]
enum Request<'a> {
    /// Answered with an [`Order`] and the manifest.
    Order,
    /// Begins a transfer, or asks after it again. Answered with a [`Transferred`], and with its bytes once it is whole.
    Transfer {
        id: u32,
        node: usize,
        path: &'a str,
        range: Option<(u64, u64)>,
        limit: u64,
    },
    /// Ends the transfer with this id.
    Close(u32),
    /// Answered after so many milliseconds.
    Sleep(u64),
    /// With the message for this helper.
    Call(usize),
    /// With a helper's answer to its last message, if any. Answered with its next.
    Job,
    Tell(News),
    Estimates(Option<[Estimate; 2]>),
    Verdict(Verdict),
    /// With the winners' JSON, unless they could not be counted.
    Winners,
    /// With the answer to the last [`Question`]. Answered with the next.
    Question(serde_json::Value),
}

#[derive(Deserialize)]
#[serde(tag = "order", rename_all = "kebab-case")]
enum Order {
    Help,
    Estimate { inputs: u32 },
    Served { helpers: usize, from: FromNodes },
    Saved { helpers: usize, files: Vec<(String, u64)> },
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Question {
    /// With its bytes.
    Receipt,
    Member(MemberId),
}

#[derive(Deserialize)]
struct Transferred {
    length: u64,
    state: TransferState,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
enum TransferState {
    Coming,
    Whole,
    TooLong,
    Declined,
    Broken,
}

/// Closes a transfer when it is dropped.
struct OpenTransfer(u32);

impl Drop for OpenTransfer {
    fn drop(&mut self) {
        drop(ask(&Request::Close(self.0), &[]));
    }
}

/// Asks for this worker's order.
#[unsafe(no_mangle)]
extern "C" fn start() {
    // A worker can start no thread.
    let alone = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    alone.build_global().expect("nothing has used rayon yet");
    TASKS.with_borrow_mut(|tasks| {
        tasks
            .spawner()
            .spawn_local(work().map(drop))
            .expect("the pool lasts as long as the worker");
        tasks.run_until_stalled();
    });
}

/// Where the script is to write the next part of an answer.
#[unsafe(no_mangle)]
extern "C" fn new_part(len: usize) -> *mut u8 {
    INCOMING.with_borrow_mut(|parts| {
        parts.push(vec![0; len]);
        parts.last_mut().expect("it was just pushed").as_mut_ptr()
    })
}

/// Ends the answer to a request, and works until another is needed.
#[unsafe(no_mangle)]
extern "C" fn answer(number: u32) {
    let parts = INCOMING.take().into_iter().map(Bytes::from).collect();
    if let Some(asker) = UNANSWERED.with_borrow_mut(|unanswered| unanswered.remove(&number)) {
        let _ = asker.send(parts);
    }
    TASKS.with_borrow_mut(LocalPool::run_until_stalled);
}

#[unsafe(no_mangle)]
extern "C" fn sample() {
    sample_work();
}

/// Sends a request now, and returns its answer.
fn ask(request: &Request, bulk: &[&[u8]]) -> impl Future<Output = Vec<Bytes>> + use<> {
    let json = serde_json::to_vec(request).expect("a request has only string keys");
    for part in [json.as_slice()].iter().chain(bulk) {
        // SAFETY: the script only reads these bytes, and only during the call.
        unsafe { add_part(part.as_ptr(), part.len()) };
    }
    LAST_NUMBER.set(LAST_NUMBER.get() + 1);
    let (sender, answer) = oneshot::channel();
    UNANSWERED.with_borrow_mut(|unanswered| unanswered.insert(LAST_NUMBER.get(), sender));
    send(LAST_NUMBER.get());
    answer.map(Result::unwrap_or_default)
}

/// The JSON of an answer, and the part after it.
fn read<T: DeserializeOwned>(answer: Vec<Bytes>) -> Option<(T, Bytes)> {
    let mut parts = answer.into_iter();
    Some((serde_json::from_slice(&parts.next()?).ok()?, parts.next().unwrap_or_default()))
}

async fn work() {
    let (order, manifest) = read(ask(&Request::Order, &[]).await).expect("the page sends an order");
    let round = || Arc::new(Round::parse(&manifest).expect("its estimate has checked it"));
    let (host, outcome) = match order {
        Order::Help => return help().await,
        Order::Estimate { inputs } => {
            // The page learns here whether a saved record's own manifest is one, before it orders anything else.
            let estimate =
                |round| [false, true].map(|answers| Estimate::of(&round, inputs, answers));
            let both = Round::parse(&manifest).ok().map(estimate);
            return drop(ask(&Request::Estimates(both), &[]).await);
        }
        Order::Served { helpers, from } => {
            (Browser { helpers }, Audit::served(&Browser { helpers }, round(), from).await)
        }
        Order::Saved { helpers, files } => {
            let files = files.into_iter().enumerate();
            let files = files.map(|(file, (name, len))| (name, SavedFile { file, len, offset: 0 }));
            let files = SavedFiles(files.collect());
            (Browser { helpers }, Audit::saved(&Browser { helpers }, round(), files).await)
        }
    };
    let verdict = outcome
        .as_ref()
        .map_or_else(Verdict::from, |it| Verdict::right(it.result(), it.shortfalls()));
    ask(&Request::Verdict(verdict), &[]).await;
    if let Ok(passed) = outcome {
        let name_winners = async {
            let winners = passed.winners(&host).await;
            ask(&Request::Winners, winners.as_deref().as_slice()).await;
        };
        join(name_winners, answer_questions(&passed)).await;
    }
}

async fn help() {
    parmix_crypto::set_root_cache_bytes(ROOT_CACHE_BYTES);
    let (mut worker, mut answer) = (HelperWorker::default(), None::<Vec<u8>>);
    loop {
        let message = ask(&Request::Job, answer.as_deref().as_slice()).await;
        answer = worker.answer(&message);
    }
}

async fn answer_questions(passed: &Passed) {
    let mut answer = serde_json::Value::Null;
    while let Some((question, bytes)) = read(ask(&Request::Question(answer), &[]).await) {
        answer = match question {
            Question::Receipt => serde_json::json!(passed.find(&bytes)),
            Question::Member(member) => passed.has_input_of(member).into(),
        };
    }
}

struct Browser {
    helpers: usize,
}

impl Host for Browser {
    fn helpers(&self) -> usize {
        self.helpers
    }

    fn call(&self, helper: usize, message: &[&[u8]]) -> LocalBoxFuture<'_, Option<Bytes>> {
        ask(&Request::Call(helper), message).map(|parts| parts.into_iter().next()).boxed_local()
    }

    fn get<'a>(
        &'a self,
        node: usize,
        get: Get,
        count: &'a dyn Fn(u64),
    ) -> LocalBoxFuture<'a, Result<Bytes, NodeError>> {
        transfer(node, get, count).boxed_local()
    }

    fn now_ms(&self) -> u64 {
        STARTED.with(|started| started.elapsed().as_millis() as u64)
    }

    fn sleep(&self, ms: u64) -> LocalBoxFuture<'_, ()> {
        ask(&Request::Sleep(ms), &[]).map(drop).boxed_local()
    }

    fn tell(&self, news: News) {
        drop(ask(&Request::Tell(news), &[]));
    }
}

async fn transfer(node: usize, get: Get, count: &dyn Fn(u64)) -> Result<Bytes, NodeError> {
    LAST_TRANSFER.set(LAST_TRANSFER.get() + 1);
    let (open, range) = (OpenTransfer(LAST_TRANSFER.get()), get.range.map(|it| (it.start, it.end)));
    let request = Request::Transfer { id: open.0, node, path: &get.path, range, limit: get.limit };
    let mut counted = 0;
    loop {
        let (Transferred { length, state }, bytes) =
            read(ask(&request, &[]).await).expect("the page says how a transfer stands");
        count(length - std::mem::replace(&mut counted, length));
        return match state {
            TransferState::Coming => continue,
            TransferState::Whole => Ok(bytes),
            TransferState::TooLong => Err(NodeError::lie("it is too long")),
            TransferState::Declined => {
                Err(NodeError::Declined { status: 503, message: String::new() })
            }
            TransferState::Broken => Err(NodeError::Unreachable(String::new())),
        };
    }
}

/// The files that the reader chose, by their names within the record.
struct SavedFiles(BTreeMap<String, SavedFile>);

#[derive(Clone, Copy)]
struct SavedFile {
    /// Its place in the script's list.
    file: usize,
    len: u64,
    offset: u64,
}

impl Files for SavedFiles {
    type Reader = SavedFile;

    fn path(&self, name: &str) -> PathBuf {
        name.into()
    }

    fn find(&self, name: &str) -> Result<Option<u64>, Error> {
        Ok(self.0.get(name).map(|file| file.len))
    }

    fn open(&self, name: &str) -> Result<SavedFile, Error> {
        let absent = || Error::Io { path: name.into(), error: io::ErrorKind::NotFound.into() };
        self.0.get(name).copied().ok_or_else(absent)
    }

    fn names(&self) -> Result<BTreeSet<String>, Error> {
        Ok(self.0.keys().cloned().collect())
    }
}

impl Read for SavedFile {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let len = self.len.saturating_sub(self.offset).min(bytes.len() as u64) as usize;
        // SAFETY: the script writes `len` bytes, which `bytes` has room for, and only during the call.
        if unsafe { read_file(self.file, self.offset as f64, bytes.as_mut_ptr(), len) } == 0 {
            return Err(io::Error::other("the browser could not read it"));
        }
        self.offset += len as u64;
        Ok(len)
    }
}

impl Seek for SavedFile {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let offset = match to {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(step) => self.offset.checked_add_signed(step),
            SeekFrom::End(step) => self.len.checked_add_signed(step),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}

//! One request to one node, bounded in time and size whatever the node does.

use std::{error::Error as _, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_api::{
    Problem,
    bundle::{BACKLOG_HEADER, BacklogNotice, FRAME_TYPE, OLDEST_HEADER, Oldest},
    shortage::Shortage,
};
use reqwest::{
    Certificate, RequestBuilder, Response, StatusCode,
    header::{ACCEPT, ACCEPT_RANGES, CONTENT_TYPE, RANGE},
    redirect,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use crate::{Error, NodeError, Options, excerpt, receipt_limit::ReceiptLimit};

pub(crate) const BINARY: &str = "application/octet-stream";
/// Enough for a refusal, an error or a short answer.
pub(crate) const SMALL: usize = 1 << 18;
/// Each byte received extends a request's deadline by this much, times the number of downloads that share the link.
/// So a node times out if it sends less than its share of 50 kB/s.
const TIME_PER_BYTE: Duration = Duration::from_micros(20);

/// A download that breaks off goes on from there only if it brought this much, since each request has a new deadline.
const LEAST_TO_GO_ON: usize = 1 << 17;

/// Hears of bytes as they arrive, and says how many downloads share the link just now.
type Count<'a> = &'a (dyn Fn(u64) -> u32 + Sync);

/// The address of one node, and the connections to it.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub url: String,
    http: reqwest::Client,
    connections: Arc<Semaphore>,
    /// How long a POST waits for a free connection.
    queueing: Duration,
    timeout: Duration,
    /// Its place among the nodes that share `receipt_limit`.
    number: usize,
    receipt_limit: Arc<ReceiptLimit>,
}

/// What a node said.
#[derive(Clone)]
pub(crate) struct Answer {
    pub status: StatusCode,
    pub body: Bytes,
}

impl Endpoint {
    /// Nodes of no known round, so that no answer of theirs raises a limit.
    pub fn all(urls: &[String], options: &Options) -> Result<Vec<Self>, Error> {
        Self::sharing(urls, options, ReceiptLimit::new(0, 1))
    }

    pub fn sharing(
        urls: &[String],
        options: &Options,
        receipt_limit: ReceiptLimit,
    ) -> Result<Vec<Self>, Error> {
        if urls.is_empty() {
            // Loading the system's certificates takes time.
            return Ok(Vec::new());
        }
        let receipt_limit = Arc::new(receipt_limit);
        let mut builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(redirect::Policy::none())
            .pool_idle_timeout(Duration::from_secs(10));
        if let Some(pem) = &options.authority {
            let root = Certificate::from_pem(pem.as_bytes());
            builder = builder.tls_certs_only([root.map_err(|it| Error::Setup(root_cause(&it)))?]);
        } else if urls.iter().all(|url| url.starts_with("http://")) {
            // A machine with no CA certificates can still use plain HTTP.
            builder = builder.tls_certs_only([]);
        }
        let http = builder.build().map_err(|error| Error::Setup(root_cause(&error)))?;
        let endpoint = |(number, url): (usize, &String)| Self {
            url: url.trim_end_matches('/').to_owned(),
            http: http.clone(),
            connections: Arc::new(Semaphore::new(options.connections)),
            queueing: options.retry / 8 * 7,
            timeout: options.timeout,
            number,
            receipt_limit: receipt_limit.clone(),
        };
        Ok(urls.iter().enumerate().map(endpoint).collect())
    }

    /// The same connections, for another address on that node.
    pub fn at(&self, url: String) -> Self {
        Self { url, ..self.clone() }
    }

    /// The same, for a request that the node may hold for so long.
    pub fn waiting(&self, timeout: Duration) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// A PUT with the organiser's pass, which may take as long as `patience`.
    pub async fn upload(
        &self,
        path: &str,
        pass: &str,
        (body, len): (reqwest::Body, u64),
        patience: Duration,
    ) -> Result<Bytes, NodeError> {
        let request = self.http.put(format!("{}{path}", self.url)).header("parmix-pass", pass);
        let request = request.header(reqwest::header::CONTENT_LENGTH, len);
        let response = by(Instant::now() + patience, request.body(body).send()).await?;
        let status = response.status();
        Answer { status, body: self.read(response, SMALL, &|_| 1).await? }.accepted()
    }

    pub async fn get(&self, path: &str, limit: usize) -> Result<Bytes, NodeError> {
        self.download(path, None, limit, &|_| 1).await
    }

    /// As [`get`](Self::get), of a file or a `range` of it, and tells `count` of the bytes as they arrive.
    pub async fn download(
        &self,
        path: &str,
        range: Option<Range<u64>>,
        limit: usize,
        count: Count<'_>,
    ) -> Result<Bytes, NodeError> {
        let _connection = self.connections.acquire().await;
        let request = || self.http.get(format!("{}{path}", self.url));
        let (first, last) =
            range.as_ref().map(|it| (it.start, (it.end - 1).to_string())).unwrap_or_default();
        let rest =
            |had: usize| request().header(RANGE, format!("bytes={}-{last}", first + had as u64));
        let mut response = self.begin(if range.is_some() { rest(0) } else { request() }).await?;
        let is_whole = response.status() == StatusCode::OK;
        if is_whole && range.is_some() && response.content_length() > Some(limit as u64) {
            return Err(NodeError::lie("it ignores the header Range, which a mirror must obey"));
        }
        let can_go_on = response.status() == StatusCode::PARTIAL_CONTENT
            || (is_whole && response.headers().contains_key(ACCEPT_RANGES));
        if !can_go_on {
            return self.answer(response, limit, count).await?.accepted();
        }
        // A node that is under attack closes connections, and a large file might never come through in one.
        let mut body = Vec::with_capacity(range.map_or(0, |_| limit));
        loop {
            let had = body.len();
            let take = |chunk: &[u8]| {
                body.extend_from_slice(chunk);
                count(chunk.len() as u64)
            };
            let broken = match self.read_into(response, (limit - had) as u64, take).await {
                Ok(()) => return Ok(body.into()),
                Err(error @ NodeError::Unreachable(_)) if body.len() >= had + LEAST_TO_GO_ON => {
                    error
                }
                Err(error) => return Err(error),
            };
            response = self.begin(rest(body.len())).await?;
            if response.status() != StatusCode::PARTIAL_CONTENT {
                return Err(broken);
            }
        }
    }

    /// As [`get`](Self::get), but gives the bytes to `take` as they arrive, and keeps none. `sharing` is the number
    /// of such requests that run at once.
    pub async fn stream(
        &self,
        path: &str,
        limit: u64,
        sharing: u32,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), NodeError> {
        let _connection = self.connections.acquire().await;
        let response = self.begin(self.http.get(format!("{}{path}", self.url))).await?;
        if !response.status().is_success() {
            return Err(self.answer(response, SMALL, &|_| 1).await?.declined());
        }
        let take = |chunk: &[u8]| {
            take(chunk);
            sharing
        };
        self.read_into(response, limit, take).await
    }

    /// A GET of a receipt or something smaller, whose answer is of use whatever its status.
    pub async fn ask(&self, path: &str) -> Result<Answer, NodeError> {
        let _connection = self.connections.acquire().await;
        let response = self.begin(self.http.get(format!("{}{path}", self.url))).await?;
        self.receipt(response).await
    }

    pub async fn post(&self, path: &str, kind: &str, body: Bytes) -> Result<Answer, NodeError> {
        let _connection = self.connection().await?;
        let request = self.http.post(format!("{}{path}", self.url));
        self.receipt(self.begin(request.header(CONTENT_TYPE, kind).body(body)).await?).await
    }

    /// Waits for a free connection, but gives up before the next node is asked: a post that is sent
    /// that late would most likely repeat work that another node has done.
    pub async fn connection(&self) -> Result<OwnedSemaphorePermit, NodeError> {
        let permit = timeout(self.queueing, self.connections.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or(NodeError::Slow)
    }

    /// Posts submissions whose answers may come as frames, and waits for the head of the response. The caller must
    /// hold a [`connection`](Self::connection).
    pub async fn begin_submitting(
        &self,
        path: &str,
        body: Bytes,
        backlog: Option<(BacklogNotice, Option<Oldest>)>,
    ) -> Result<Response, NodeError> {
        let mut request = self.http.post(format!("{}{path}", self.url)).header(ACCEPT, FRAME_TYPE);
        if let Some((notice, oldest)) = backlog {
            request = request.header(BACKLOG_HEADER, notice.to_string());
            if let Some(oldest) = oldest {
                request = request.header(OLDEST_HEADER, oldest.to_string());
            }
        }
        self.begin(request.header(CONTENT_TYPE, BINARY).body(body)).await
    }

    async fn begin(&self, request: RequestBuilder) -> Result<Response, NodeError> {
        by(Instant::now() + self.timeout, request.send()).await
    }

    /// Reads the whole of a response that may hold a receipt.
    pub async fn receipt(&self, response: Response) -> Result<Answer, NodeError> {
        let (status, limit, mut body) = (response.status(), self.receipt_limit(), Vec::new());
        let take = |chunk: &[u8]| {
            body.extend_from_slice(chunk);
            1
        };
        match self.read_into(response, limit as u64, take).await {
            Ok(()) => Ok(Answer { status, body: body.into() }),
            Err(error) if error == too_long() => Err(self.note_exceeded(limit)),
            Err(error) => Err(error),
        }
    }

    pub fn receipt_limit(&self) -> usize {
        self.receipt_limit.current()
    }

    /// Notes that this node's answer was longer than `limit`, and returns that as its fault.
    pub fn note_exceeded(&self, limit: usize) -> NodeError {
        self.receipt_limit.note_exceeded(self.number, limit);
        too_long()
    }

    /// Reads the whole of a response.
    async fn answer(
        &self,
        response: Response,
        limit: usize,
        count: Count<'_>,
    ) -> Result<Answer, NodeError> {
        let status = response.status();
        let body =
            self.read(response, if status.is_success() { limit } else { SMALL }, count).await?;
        Ok(Answer { status, body })
    }

    async fn read(
        &self,
        response: Response,
        limit: usize,
        count: Count<'_>,
    ) -> Result<Bytes, NodeError> {
        let mut body = Vec::new();
        let take = |chunk: &[u8]| {
            body.extend_from_slice(chunk);
            count(chunk.len() as u64)
        };
        self.read_into(response, limit as u64, take).await?;
        Ok(body.into())
    }

    async fn read_into(
        &self,
        mut response: Response,
        limit: u64,
        mut take: impl FnMut(&[u8]) -> u32,
    ) -> Result<(), NodeError> {
        let (mut len, mut deadline) = (0, Instant::now() + self.timeout);
        while let Some(chunk) = by(deadline, response.chunk()).await? {
            len += chunk.len() as u64;
            if len > limit {
                return Err(too_long());
            }
            let earned =
                TIME_PER_BYTE * take(&chunk) * u32::try_from(chunk.len()).unwrap_or(u32::MAX);
            deadline = (deadline + earned).min(Instant::now() + self.timeout);
        }
        Ok(())
    }
}

impl Answer {
    pub fn accepted(self) -> Result<Bytes, NodeError> {
        if self.status.is_success() { Ok(self.body) } else { Err(self.declined()) }
    }

    pub fn declined(&self) -> NodeError {
        let message = match serde_json::from_slice::<Problem>(&self.body) {
            Ok(problem) => excerpt(&problem.error),
            Err(_) => self.status.canonical_reason().unwrap_or_default().to_owned(),
        };
        NodeError::Declined { status: self.status.as_u16(), message }
    }
}

fn too_long() -> NodeError {
    NodeError::lie("it is too long")
}

pub(crate) async fn by<T>(
    deadline: Instant,
    step: impl Future<Output = reqwest::Result<T>>,
) -> Result<T, NodeError> {
    let done = timeout_at(deadline, step).await.map_err(|_| NodeError::Slow)?;
    done.map_err(|error| match Shortage::behind(&error) {
        // The log says it too, since a submission that is then refused as late returns no failures.
        Some(shortage) => {
            shortage.warn("connect to a node");
            NodeError::Unreachable(shortage.to_string())
        }
        None => NodeError::Unreachable(root_cause(&error)),
    })
}

fn root_cause(error: &reqwest::Error) -> String {
    let root = std::iter::successors(error.source(), |&cause| cause.source()).last();
    excerpt(&root.map_or_else(|| error.to_string(), ToString::to_string))
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_post_leaves_the_queue_for_a_connection_before_the_next_node_is_asked() {
    let options = Options { connections: 0, ..Options::default() };
    let node = Endpoint::all(&["http://127.0.0.1:1".into()], &options).unwrap().remove(0);
    let answer = timeout(options.retry, node.post("/", "text/plain", Bytes::new())).await;
    assert!(matches!(answer, Ok(Err(NodeError::Slow))));
}

#[cfg(test)]
#[tokio::test]
async fn a_download_that_breaks_off_goes_on_from_there_unless_it_brought_almost_nothing() {
    use std::io::{BufRead, BufReader, Write};

    let file = Vec::from_iter((0..1_000_000u32).map(|at| (at % 251) as u8));
    for (each_time, comes_through) in [(300_000, true), (1000, false)] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (url, served) = (format!("http://{}", listener.local_addr().unwrap()), file.clone());
        std::thread::spawn(move || {
            for mut socket in listener.incoming().flatten() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let range = head.iter().find_map(|line| line.strip_prefix("range: bytes="));
                let from = range.map_or(0, |it| it.trim_end_matches('-').parse().unwrap());
                let (status, rest) = (if from > 0 { 206 } else { 200 }, served.split_at(from).1);
                let len = rest.len();
                let head = format!(
                    "HTTP/1.1 {status} \r\naccept-ranges: bytes\r\ncontent-length: {len}\r\n\r\n"
                );
                let _ = socket
                    .write_all(&[head.as_bytes(), rest.split_at(len.min(each_time)).0].concat());
            }
        });
        let node = Endpoint::all(&[url], &Options::default()).unwrap().remove(0);
        let answer = node.get("/", file.len()).await;
        assert_eq!(answer.is_ok_and(|bytes| bytes == file), comes_through);
    }
}

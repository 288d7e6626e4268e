//! One request to one node, bounded in time and size whatever the node does.

use std::{error::Error as _, sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_api::{Problem, shortage::Shortage};
use reqwest::{Certificate, RequestBuilder, Response, StatusCode, header::CONTENT_TYPE, redirect};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout, timeout_at},
};

use crate::{Error, NodeError, Options, excerpt};

/// Enough for a receipt, a refusal or an error.
pub(crate) const SMALL: usize = 1 << 18;
/// Each byte received extends a request's deadline by this much, so a node that sends under 50 kB/s
/// times out.
const TIME_PER_BYTE: Duration = Duration::from_micros(20);

type Count<'a> = &'a (dyn Fn(u64) + Sync);

/// The address of one node, and the connections to it.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub url: String,
    http: reqwest::Client,
    connections: Arc<Semaphore>,
    /// How long a POST waits for a free connection.
    queueing: Duration,
    timeout: Duration,
}

/// What a node said.
#[derive(Clone)]
pub(crate) struct Answer {
    pub status: StatusCode,
    pub body: Bytes,
}

impl Endpoint {
    pub fn all(urls: &[String], options: &Options) -> Result<Vec<Self>, Error> {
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
        let endpoint = |url: &String| Self {
            url: url.trim_end_matches('/').to_owned(),
            http: http.clone(),
            connections: Arc::new(Semaphore::new(options.connections)),
            queueing: options.retry / 8 * 7,
            timeout: options.timeout,
        };
        Ok(urls.iter().map(endpoint).collect())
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
        Answer { status, body: self.read(response, SMALL, &|_| ()).await? }.accepted()
    }

    pub async fn get(&self, path: &str, limit: usize) -> Result<Bytes, NodeError> {
        self.download(path, limit, &|_| ()).await
    }

    /// As [`get`](Self::get), and tells `count` of the bytes as they arrive.
    pub async fn download(
        &self,
        path: &str,
        limit: usize,
        count: Count<'_>,
    ) -> Result<Bytes, NodeError> {
        let _connection = self.connections.acquire().await;
        let response = self.begin(self.http.get(format!("{}{path}", self.url))).await?;
        self.answer(response, limit, count).await?.accepted()
    }

    /// As [`get`](Self::get), but gives the bytes to `take` as they arrive, and keeps none.
    pub async fn stream(
        &self,
        path: &str,
        limit: u64,
        take: impl FnMut(&[u8]),
    ) -> Result<(), NodeError> {
        let _connection = self.connections.acquire().await;
        let response = self.begin(self.http.get(format!("{}{path}", self.url))).await?;
        if !response.status().is_success() {
            return Err(self.answer(response, SMALL, &|_| ()).await?.declined());
        }
        self.read_into(response, limit, take).await
    }

    /// A GET of something small, whose answer is of use whatever its status.
    pub async fn ask(&self, path: &str) -> Result<Answer, NodeError> {
        let _connection = self.connections.acquire().await;
        let response = self.begin(self.http.get(format!("{}{path}", self.url))).await?;
        self.answer(response, SMALL, &|_| ()).await
    }

    pub async fn post(&self, path: &str, kind: &str, body: Bytes) -> Result<Answer, NodeError> {
        let _connection = self.connection().await?;
        self.answer(self.begin_post(path, kind, body).await?, SMALL, &|_| ()).await
    }

    /// Waits for a free connection, but gives up before the next node is asked: a post that is sent
    /// that late would most likely repeat work that another node has done.
    pub async fn connection(&self) -> Result<OwnedSemaphorePermit, NodeError> {
        let permit = timeout(self.queueing, self.connections.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or(NodeError::Slow)
    }

    /// Posts, and waits for the head of the response. The caller must hold a [`connection`](Self::connection).
    pub async fn begin_post(
        &self,
        path: &str,
        kind: &str,
        body: Bytes,
    ) -> Result<Response, NodeError> {
        let request = self.http.post(format!("{}{path}", self.url));
        self.begin(request.header(CONTENT_TYPE, kind).body(body)).await
    }

    async fn begin(&self, request: RequestBuilder) -> Result<Response, NodeError> {
        by(Instant::now() + self.timeout, request.send()).await
    }

    /// Reads the whole of a response.
    pub async fn answer(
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
            count(chunk.len() as u64);
        };
        self.read_into(response, limit as u64, take).await?;
        Ok(body.into())
    }

    async fn read_into(
        &self,
        mut response: Response,
        limit: u64,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), NodeError> {
        let (mut len, mut deadline) = (0, Instant::now() + self.timeout);
        while let Some(chunk) = by(deadline, response.chunk()).await? {
            len += chunk.len() as u64;
            if len > limit {
                return Err(NodeError::lie("it is too long"));
            }
            take(&chunk);
            let earned = TIME_PER_BYTE * u32::try_from(chunk.len()).unwrap_or(u32::MAX);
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

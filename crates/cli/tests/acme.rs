//! A node gets its certificate from Pebble, the ACME server that Let's Encrypt makes for tests.

#![allow(clippy::indexing_slicing, clippy::panic, clippy::unwrap_used, reason = "this is a test")]

use std::{
    fs::{self, File},
    net::SocketAddr,
    process::{Child, Command},
    sync::{Arc, Mutex},
    time::Duration,
};

use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use parmix_lab::Ports;
use parmix_port::tls::Tls;
use reqwest::{Certificate, Client, ClientBuilder, tls::TlsInfo};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};

const DOMAIN: &str = "vote.north.test";
const PARMIX: &str = env!("CARGO_BIN_EXE_parmix");
const DAY_S: u64 = 24 * 3600;

/// A node's folder, and what a certificate authority needs to reach the node.
struct Site {
    _dns: Process,
    dir: TempDir,
    /// Pebble asks this DNS server, which leads every name to this machine.
    dns: String,
    /// Where the node calls its authority, and where Pebble listens. They differ behind a [`Mock`].
    directory: SocketAddr,
    authority: SocketAddr,
    management: SocketAddr,
    public: SocketAddr,
    ports: Ports,
}

/// It is killed when dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn spawn(dir: &TempDir, program: &str, args: &str, log: &str) -> Process {
    let log = File::create(dir.path().join(log)).unwrap();
    let mut command = Command::new(program);
    command.args(args.split(' ')).current_dir(dir).env_clear().envs([
        ("PATH", std::env::var("PATH").unwrap().as_str()),
        ("SSL_CERT_FILE", "pebble.pem"),
        ("PEBBLE_VA_NOSLEEP", "1"),
        ("PEBBLE_WFE_NONCEREJECT", "0"),
        ("PEBBLE_AUTHZREUSE", "0"),
    ]);
    let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
    Process(child.expect("install Pebble with `scripts/install.sh pebble`"))
}

async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(outcome) => return outcome,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(Duration::from_secs(100), attempts)
        .await
        .unwrap_or_else(|_| panic!("this never happened: {what}"))
}

impl Site {
    async fn new() -> Self {
        let (dir, mut ports) = (TempDir::new().unwrap(), Ports::default());
        let [authority, management, public, dns, dns_management] =
            [(); 5].map(|()| ports.reserve().unwrap());
        // A port's reservation holds it for UDP on 127.0.0.1.
        let dns = format!("127.0.0.2:{}", dns.port());
        let args = format!(
            "-dns01={dns} -management={dns_management} -defaultIPv6= -http01= -https01= -tlsalpn01="
        );
        let _dns = spawn(&dir, "pebble-challtestsrv", &args, "dns.log");
        until("the name server listened", async || std::net::TcpStream::connect(&dns).ok()).await;

        let own = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(dir.path().join("pebble.pem"), own.cert.pem()).unwrap();
        fs::write(dir.path().join("pebble.key"), own.signing_key.serialize_pem()).unwrap();
        let mut site =
            Self { _dns, dir, dns, directory: authority, authority, management, public, ports };
        site.make_node();
        site
    }

    fn make_node(&mut self) {
        let url = format!("https://{DOMAIN}:{}", self.public.port());
        let (port, authority) = (self.ports.reserve_run(2).unwrap().port(), self.directory);
        self.parmix(&format!(
            "init node --name North --host 127.0.0.1 --port {port} --url {url} --acme-directory https://{authority}/dir"
        ));
        let plan = toml::toml! { name = "A" tolerate = 0 servers = ["node/public.json"] };
        fs::write(self.dir.path().join("federation.toml"), plan.to_string()).unwrap();
        let said = self.parmix("federation federation.toml");
        let id = said.lines().find_map(|line| line.strip_prefix("Federation ")).unwrap();
        self.parmix(&format!("join node --federation federation/federation.json --id {id}"));
    }

    fn parmix(&self, args: &str) -> String {
        let output =
            Command::new(PARMIX).args(args.split(' ')).current_dir(&self.dir).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn serve(&self) -> Process {
        spawn(&self.dir, PARMIX, "serve node", "node.log")
    }

    /// Starts an authority with a new root and no accounts, which looks for the node at `port`.
    async fn pebble(&self, port: u16, lifetime_s: u64) -> (Process, Certificate) {
        let config = json!({"pebble": {
            "listenAddress": self.authority, "managementListenAddress": self.management,
            "certificate": "pebble.pem", "privateKey": "pebble.key",
            "httpPort": 1, "tlsPort": port, "certificateValidityPeriod": lifetime_s,
        }});
        fs::write(self.dir.path().join("pebble.json"), config.to_string()).unwrap();
        let args = format!("-strict -config=pebble.json -dnsserver={}", self.dns);
        let pebble = spawn(&self.dir, "pebble", &args, "pebble.log");
        let http = self.client().tls_danger_accept_invalid_certs(true).build().unwrap();
        let url = format!("https://{}/roots/0", self.management);
        let root = until("the authority gave its root", async || {
            http.get(&url).send().await.ok()?.bytes().await.ok()
        })
        .await;
        until("the authority listened", async || std::net::TcpStream::connect(self.authority).ok())
            .await;
        (pebble, Certificate::from_pem(&root).unwrap())
    }

    fn client(&self) -> ClientBuilder {
        Client::builder().no_proxy().resolve(DOMAIN, self.public).tls_info(true)
    }

    /// The certificate that the node shows on a new connection. Without a root, any is taken.
    async fn shown(&self, root: Option<&Certificate>) -> Option<Vec<u8>> {
        let http = self.client().tls_certs_only(root.cloned());
        let http = http.tls_danger_accept_invalid_certs(root.is_none()).build().unwrap();
        let url = format!("https://{DOMAIN}:{}/healthz", self.public.port());
        let answer = http.get(url).send().await.ok()?.error_for_status().ok()?;
        answer.extensions().get::<TlsInfo>()?.peer_certificate().map(Vec::from)
    }

    fn log(&self, name: &str) -> String {
        fs::read_to_string(self.dir.path().join(name)).unwrap_or_default()
    }

    async fn logs(&self, words: &str) {
        until(&format!("the node logged `{words}`"), async || {
            self.log("node.log").contains(words).then_some(())
        })
        .await;
    }
}

/// How the authority behind a [`Mock`] seems to behave.
#[derive(Clone, Copy, PartialEq)]
enum Mood {
    Well,
    /// It answers 503 to the download of a certificate.
    FailsDownloads,
    /// It says that each finalized order is still being processed, and to ask again in five minutes.
    Slow,
}

/// Passes requests on to Pebble, and notes their paths.
struct Mock {
    mood: Mutex<Mood>,
    paths: Mutex<Vec<String>>,
    pebble: SocketAddr,
    http: Client,
}

impl Mock {
    /// Takes the authority's address, so it must come before Pebble starts.
    async fn before(site: &mut Site, mood: Mood) -> Arc<Self> {
        site.authority = site.ports.reserve().unwrap();
        let http = site.client().tls_danger_accept_invalid_certs(true).build().unwrap();
        let mock = Arc::new(Self {
            mood: mood.into(),
            paths: Mutex::default(),
            pebble: site.authority,
            http,
        });
        let files = Tls::Files { certificate: "pebble.pem".into(), key: "pebble.key".into() };
        let tls = parmix_port::tls::Certificate::load(site.dir.path(), &files).unwrap().acceptor();
        let (listener, this) = (TcpListener::bind(site.directory).await.unwrap(), mock.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (tls, this) = (tls.clone(), this.clone());
                tokio::spawn(async move {
                    let stream = TokioIo::new(tls.accept(socket).await.ok()?);
                    let service = service_fn(|request| this.answer(request));
                    http1::Builder::new().serve_connection(stream, service).await.ok()
                });
            }
        });
        mock
    }

    async fn answer(&self, request: Request<Incoming>) -> reqwest::Result<Response<Full<Bytes>>> {
        let ((head, body), mood) = (request.into_parts(), *self.mood.lock().unwrap());
        let path = head.uri.path();
        self.paths.lock().unwrap().push(path.into());
        if mood == Mood::FailsDownloads && path.starts_with("/certZ/") {
            return Ok(Response::builder().status(503).body(Full::default()).unwrap());
        }
        // Pebble builds its links from the `host` header, so they lead back here.
        let passed = self.http.request(head.method, format!("https://{}{path}", self.pebble));
        let body = body.collect().await.unwrap_or_default().to_bytes();
        let answer = passed.headers(head.headers).body(body).send().await?;
        let (mut head, body) = Response::from(answer).into_parts();
        let mut body = body.collect().await?.to_bytes();
        let mut order: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let is_finalized = order["status"] == "valid" || order["status"] == "processing";
        if mood == Mood::Slow && is_finalized && order["finalize"].is_string() {
            (order["status"], order["certificate"]) = (json!("processing"), json!(null));
            body = order.to_string().into();
            head.headers.remove("content-length");
            head.headers.insert("retry-after", 300.into());
        }
        Ok(Response::from_parts(head, Full::new(body)))
    }

    fn count(&self, prefix: &str) -> usize {
        self.paths.lock().unwrap().iter().filter(|path| path.starts_with(prefix)).count()
    }

    /// How many orders were placed, and how many certificates were asked for.
    fn orders(&self) -> [usize; 2] {
        ["/order-plz", "/finalize-order/"].map(|prefix| self.count(prefix))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        println!("{}\n{}", self.log("pebble.log"), self.log("node.log"));
    }
}

#[tokio::test]
async fn a_node_waits_for_its_authority_and_keeps_the_certificate_across_a_crash() {
    let site = Site::new().await;
    let node = site.serve();
    site.logs("the certificate authority does not answer").await;
    assert_eq!(site.shown(None).await, None);

    let (pebble, root) = site.pebble(site.public.port(), DAY_S).await;
    let first = until("the node showed the authority's certificate", async || {
        site.shown(Some(&root)).await
    })
    .await;
    drop((node, pebble));

    let _node = site.serve();
    assert_eq!(
        until("the node showed the authority's certificate", async || site
            .shown(Some(&root))
            .await)
        .await,
        first
    );
    assert!(!site.log("node.log").contains("certificate"), "it asked again");
}

#[tokio::test]
async fn no_connection_fails_while_a_renewal_is_put_off_and_then_made() {
    let site = Site::new().await;
    let (pebble, _) = site.pebble(site.public.port(), 6).await;
    let _node = site.serve();
    until("the node showed a certificate", async || site.shown(None).await).await;

    let renewal = async {
        drop(pebble);
        site.logs("does not answer").await;
        let (_pebble, root) = site.pebble(site.public.port(), DAY_S).await;
        until("the node showed the authority's certificate", async || {
            site.shown(Some(&root)).await
        })
        .await;
    };
    let members = futures::future::select_all(
        [(); 4].map(|()| Box::pin(async { while site.shown(None).await.is_some() {} })),
    );
    tokio::select! {
        () = renewal => {}
        _ = members => panic!("a connection failed"),
    }
}

#[tokio::test]
async fn a_refusal_is_explained_and_a_reload_tries_again_at_once() {
    let mut site = Site::new().await;
    let closed = site.ports.reserve().unwrap().port();
    let (pebble, _) = site.pebble(closed, DAY_S).await;
    let node = site.serve();
    site.logs("check that the name leads to this machine").await;
    assert!(site.log("node.log").contains(&format!(":{closed}")), "the reason is missing");

    drop(pebble);
    let (_pebble, root) = site.pebble(site.public.port(), DAY_S).await;
    kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    until("the node showed the authority's certificate", async || site.shown(Some(&root)).await)
        .await;
}

#[tokio::test]
async fn a_download_that_fails_costs_no_second_certificate_even_across_a_crash() {
    let mut site = Site::new().await;
    let mock = Mock::before(&mut site, Mood::FailsDownloads).await;
    let (_pebble, root) = site.pebble(site.public.port(), DAY_S).await;
    let node = site.serve();
    until("the node tried twice", async || (mock.count("/certZ/") >= 2).then_some(())).await;
    drop(node);

    *mock.mood.lock().unwrap() = Mood::Well;
    let _node = site.serve();
    until("the node showed the certificate", async || site.shown(Some(&root)).await).await;
    assert_eq!(mock.orders(), [1, 1]);
}

#[tokio::test]
async fn a_node_that_is_told_to_wait_does_so_across_a_crash_and_keeps_its_order() {
    let mut site = Site::new().await;
    let mock = Mock::before(&mut site, Mood::Slow).await;
    let (_pebble, root) = site.pebble(site.public.port(), DAY_S).await;
    let node = site.serve();
    site.logs("again_in_s=").await;
    let log = site.log("node.log");
    let pause = log.split("again_in_s=").nth(1).and_then(|rest| rest.split_whitespace().next());
    assert!((200..=300).contains(&pause.unwrap().parse().unwrap()), "{log}");
    let asked = mock.count("/");
    drop(node);

    let node = site.serve();
    site.logs("waiting to ask for a TLS certificate again").await;
    assert_eq!(mock.count("/"), asked);
    *mock.mood.lock().unwrap() = Mood::Well;
    kill_process(Pid::from_child(&node.0), Signal::HUP).unwrap();
    until("the node showed the certificate", async || site.shown(Some(&root)).await).await;
    assert_eq!(mock.orders(), [1, 1]);
}

#[tokio::test]
async fn an_order_that_a_crash_has_left_is_not_taken_for_a_renewal() {
    let mut site = Site::new().await;
    let mock = Mock::before(&mut site, Mood::FailsDownloads).await;
    let (_pebble, _) = site.pebble(site.public.port(), 6).await;
    let node = site.serve();
    until("the node tried twice", async || (mock.count("/certZ/") >= 2).then_some(())).await;
    drop(node);
    let file = site.dir.path().join("node/acme");
    let file =
        fs::read_dir(file).unwrap().next().unwrap().unwrap().path().join(format!("{DOMAIN}.order"));
    let order = fs::read(&file).unwrap();

    *mock.mood.lock().unwrap() = Mood::Well;
    let mut shown = Vec::new();
    for _ in 0..2 {
        fs::write(&file, &order).unwrap();
        let _node = site.serve();
        site.logs("got a TLS certificate").await;
        shown.push(until("the node showed a certificate", async || site.shown(None).await).await);
    }
    assert_ne!(shown[0], shown[1]);
}

//! One page of metrics for Prometheus, to which the host and each of its rounds add their samples.

use std::{collections::BTreeMap, fmt};

use axum::{
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use parmix_crypto::RoundId;
use parmix_protocol::register::RegisterId;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text::encode},
    metrics::gauge::ConstGauge,
    registry::Registry,
};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) type Label = (&'static str, String);

pub(super) fn of_round(id: RoundId) -> Label {
    ("round", format!("{id:.12}"))
}

pub(super) fn of_register(id: RegisterId) -> Label {
    ("register", format!("{:.12}", id.0))
}

/// The samples by their metrics' names, since OpenMetrics wants those of one metric together under one description.
#[derive(Default)]
pub(super) struct Metrics(BTreeMap<&'static str, Samples>);

struct Samples {
    help: &'static str,
    all: Vec<(Vec<Label>, Box<dyn EncodeMetric + Send + Sync>)>,
}

impl Metrics {
    /// Adds a sample. Its name gets the prefix `parmix_`.
    pub(super) fn add(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: &[Label],
        sample: impl EncodeMetric + Send + Sync + 'static,
    ) {
        let samples = self.0.entry(name).or_insert(Samples { help, all: Vec::new() });
        samples.all.push((labels.to_vec(), Box::new(sample)));
    }

    /// Adds a gauge whose value is a whole number.
    pub(super) fn gauge(
        &mut self,
        name: &'static str,
        help: &'static str,
        labels: &[Label],
        value: u64,
    ) {
        self.add(name, help, labels, ConstGauge::new(value));
    }

    fn into_text(self) -> Result<String, fmt::Error> {
        let (mut registry, mut text) = (Registry::with_prefix("parmix"), String::new());
        registry.register_collector(Box::new(self));
        encode(&mut text, &registry).map(|()| text)
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Samples { help, all }) in &self.0 {
            let Some((_, first)) = all.first() else { continue };
            let help = format!("{help}.");
            let mut family = encoder.encode_descriptor(name, &help, None, first.metric_type())?;
            for (labels, sample) in all.iter().filter(|(labels, _)| !labels.is_empty()) {
                sample.encode(family.encode_family(labels)?)?;
            }
            // The host's own sample comes last, since it uses the encoder up.
            if let Some((_, sample)) = all.iter().find(|(labels, _)| labels.is_empty()) {
                sample.encode(family)?;
            }
        }
        Ok(())
    }
}

impl fmt::Debug for Metrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.0.keys()).finish()
    }
}

impl IntoResponse for Metrics {
    fn into_response(self) -> Response {
        let text = self.into_text().map_err(|_| StatusCode::INTERNAL_SERVER_ERROR);
        text.map(|text| ([(CONTENT_TYPE, OPEN_METRICS)], text)).into_response()
    }
}

#[test]
fn the_samples_of_the_host_and_of_two_rounds_share_one_description() {
    let (mut metrics, round) = (Metrics::default(), |id: &str| [("round", id.to_owned())]);
    metrics.gauge("a", "A", &[], 0);
    for id in ["x", "y"] {
        metrics.gauge("a", "A", &round(id), 1);
        metrics.add(
            "b",
            "B",
            &round(id),
            prometheus_client::metrics::counter::ConstCounter::new(2u64),
        );
    }
    let lines = [
        "# HELP parmix_a A.",
        "# TYPE parmix_a gauge",
        r#"parmix_a{round="x"} 1"#,
        r#"parmix_a{round="y"} 1"#,
        "parmix_a 0",
        "# HELP parmix_b B.",
        "# TYPE parmix_b counter",
        r#"parmix_b_total{round="x"} 2"#,
        r#"parmix_b_total{round="y"} 2"#,
        "# EOF",
    ];
    assert_eq!(Vec::from_iter(metrics.into_text().unwrap().lines()), lines);
}

//! The serial numbers by which a copy of a desk finds out that it is stale.

use parmix_conformance::{Parties, Plan};
use parmix_core::ledger::{Admission, Retry};
use parmix_protocol::{
    IssuerId, Reason,
    register::{Act, Serial},
};

use crate::{
    net::{FOUR, Net},
    officers::refused,
};

#[test]
fn the_board_takes_each_serial_number_once_in_order_and_only_from_its_issuer() {
    let mut net = Net::new(Plan { issuers: 2, ..FOUR });
    let (register, serial) =
        (net.register.id(), |number, token| Serial { number, token: [token; 16] });
    let act = |issuer, serial, signer| {
        Act::Serial { issuer: IssuerId(issuer), serial }
            .sign(register, &Parties::issuer_key(signer))
    };
    net.post(&act(0, serial(1, 7), 0));
    for (act, answer) in [
        (act(0, serial(1, 8), 0), refused(Reason::AlreadyDone)),
        (act(0, serial(3, 8), 0), Admission::Retry(Retry::Early)),
        (act(0, serial(2, 8), 1), refused(Reason::BadSignature)),
        (act(2, serial(1, 8), 0), refused(Reason::BadSignature)),
        (act(0, serial((1 << 20) + 1, 8), 0), refused(Reason::RegisterFull)),
    ] {
        assert_eq!(net.first().admit_act(&act, net.now_ms), answer);
    }
    net.post(&act(1, serial(1, 8), 1));
    net.post(&act(0, serial(2, 9), 0));
    assert_eq!(net.state().serials(), [serial(2, 9), serial(1, 8)]);
}

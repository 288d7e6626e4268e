//! Linear forms in unknown integers, what is known and claimed about them, and the call to z3.
//!
//! The product of two unknowns becomes a new unknown, of which only the bounds are known. All that z3 is asked
//! is therefore linear.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    io::{Seek, Write},
    iter::Sum,
    ops::{Add, Sub},
    process::Command,
};

use num_bigint::BigInt;
use num_traits::{One, Signed, Zero};

/// Coefficients are stored times `2^SCALE`, since some are fractions such as `19/2²⁵⁵`.
const SCALE: i64 = 1024;
/// The "unknown" that is always 1.
const ONE: usize = 0;

/// A sum of unknowns, each times a coefficient that is not zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Form(BTreeMap<usize, BigInt>);

#[derive(Default)]
struct Proof {
    /// The bounds of each unknown but [`ONE`], if it was given any.
    unknowns: Vec<Option<(BigInt, BigInt)>>,
    products: BTreeMap<(usize, usize), usize>,
    /// The values in registers.
    registers: Vec<Form>,
    /// The unknowns that stand for a rounded value, so that the same instruction gives the same one.
    roundings: Vec<(Form, &'static str, Form)>,
    /// In the language of SMT-LIB. A claim may rest only on what came before it.
    script: String,
    claims: Vec<&'static str>,
}

thread_local!(static PROOF: RefCell<Proof> = RefCell::default());

/// Runs `compute`, and has z3 prove every claim that it made. The error is the first that z3 did not prove.
///
/// The unknowns range over the reals. That proves more than we need, and z3 decides it far more quickly.
pub fn prove(compute: impl FnOnce()) -> Result<(), &'static str> {
    prove_over("Real", compute)
}

/// As [`prove`], for claims that hold only because the unknowns are integers.
pub fn prove_for_integers(compute: impl FnOnce()) -> Result<(), &'static str> {
    prove_over("Int", compute)
}

fn prove_over(sort: &str, compute: impl FnOnce()) -> Result<(), &'static str> {
    compute();
    let Proof { script, claims, .. } = PROOF.take();
    let mut file = tempfile::tempfile().unwrap();
    // Contradictory facts would prove anything, so the last question is whether they can all hold.
    writeln!(file, "(define-sort Unknown () {sort}){script}(check-sat)")
        .and_then(|()| file.rewind())
        .unwrap();
    let z3 = Command::new("z3").args(["-in", "-T:900"]).stdin(file).output();
    let answers = z3.expect("z3 is missing; run scripts/install.sh z3").stdout;
    let answers = String::from_utf8(answers).unwrap();
    let answers: Vec<_> = answers.lines().collect();
    assert!(!claims.is_empty() && answers.len() == claims.len() + 1, "z3 said {answers:?}");
    assert_eq!(answers.last(), Some(&"sat"));
    claims.iter().zip(answers).find(|(_, answer)| *answer != "unsat").map_or(Ok(()), |it| Err(it.0))
}

/// Puts a value in a register, and gives its number. Equal values get the same one.
pub fn store(value: Form) -> u64 {
    PROOF.with_borrow_mut(|Proof { registers, .. }| {
        let found = registers.iter().position(|stored| *stored == value);
        found.unwrap_or_else(|| {
            registers.push(value);
            registers.len() - 1
        }) as u64
    })
}

pub fn load(register: u64) -> Form {
    PROOF.with_borrow(|proof| proof.registers[register as usize].clone())
}

/// A new integer within these bounds.
pub fn unknown(low: impl Into<BigInt>, high: impl Into<BigInt>) -> Form {
    Form::of(declare(Some((low.into(), high.into()))))
}

fn declare(bounds: Option<(BigInt, BigInt)>) -> usize {
    let number = PROOF.with_borrow_mut(|proof| {
        proof.unknowns.push(bounds.clone());
        proof.script += &format!("(declare-const x{} Unknown)\n", proof.unknowns.len());
        proof.unknowns.len()
    });
    if let Some((low, high)) = bounds {
        assume(&format!("(<= {} x{number} {})", integer(&low), integer(&high)));
    }
    number
}

/// The greatest integer that is at most `value`.
pub fn floor(value: &Form) -> Form {
    rounded(value, "floor", |result| {
        // What is left is below 1, and a multiple of the value's unit.
        let step = Form::constant(1).shifted(value.unit().min(0));
        let zero = Form::constant(0);
        let rest = (value.clone() - result.clone()).within(&zero, &(Form::constant(1) - step));
        // These follow from that only among the integers.
        let not_negative = format!("(=> {} {})", value.at_least(&zero), result.at_least(&zero));
        let not_positive =
            format!("(or {} {})", value.at_least(&Form::constant(1)), zero.at_least(result));
        format!("(and {rest} {not_negative} {not_positive})")
    })
}

/// An integer that is nearest to `value`. Of two, it may be either.
pub fn nearest(value: &Form) -> Form {
    rounded(value, "nearest", |result| {
        let twice_the_rest = (value.clone() - result.clone()).shifted(1);
        twice_the_rest.within(&Form::constant(-1), &Form::constant(1))
    })
}

fn rounded(value: &Form, how: &'static str, fact: impl FnOnce(&Form) -> String) -> Form {
    let earlier = PROOF.with_borrow(|proof| {
        proof.roundings.iter().find(|it| (&it.0, it.1) == (value, how)).map(|it| it.2.clone())
    });
    earlier.unwrap_or_else(|| {
        let result = Form::of(declare(None));
        assume(&fact(&result));
        PROOF.with_borrow_mut(|proof| proof.roundings.push((value.clone(), how, result.clone())));
        result
    })
}

fn assume(fact: &str) {
    PROOF.with_borrow_mut(|proof| proof.script += &format!("(assert {fact})\n"));
}

fn require(what: &'static str, claim: &str) {
    PROOF.with_borrow_mut(|proof| {
        proof.script += &format!("(push)(assert (not {claim}))(check-sat)(pop)\n");
        proof.claims.push(what);
    });
}

pub fn require_within(what: &'static str, value: &Form, (low, high): (i128, i128)) {
    require(what, &value.within(&Form::constant(low), &Form::constant(high)));
}

pub fn require_integer(what: &'static str, value: &Form) {
    require(what, if value.unit() >= 0 { "true" } else { "false" });
}

pub fn require_below_p(what: &'static str, value: &Form) {
    require(what, &value.within(&Form::constant(0), &Form::constant(p() - 1)));
}

/// Multiples of `p` are taken out of each coefficient, and what is left must be zero.
pub fn require_multiple_of_p(what: &'static str, value: &Form) {
    require_integer(what, value);
    let reduce = |(&unknown, scaled): (&usize, &BigInt)| {
        let rest = ((scaled >> SCALE) % p() + p()) % p();
        let least = if rest > p() / 2 { rest - p() } else { rest };
        Form::of(unknown).times(&Form::constant(least))
    };
    require_within(what, &value.0.iter().map(reduce).sum(), (0, 0));
}

fn p() -> BigInt {
    (BigInt::one() << 255) - 19
}

fn integer(value: &BigInt) -> String {
    if value.is_negative() { format!("(- {})", -value) } else { value.to_string() }
}

/// The unknown that stands for the product of two.
fn product(a: usize, b: usize) -> usize {
    let pair = (a.min(b), a.max(b));
    if pair.0 == ONE {
        return pair.1;
    }
    if let Some(known) = PROOF.with_borrow(|proof| proof.products.get(&pair).copied()) {
        return known;
    }
    let bounds = |n: usize| PROOF.with_borrow(|proof| proof.unknowns[n - 1].clone());
    let corners = bounds(a).zip(bounds(b)).map(|((a_low, a_high), (b_low, b_high))| {
        let mut corners = [&a_low * &b_low, &a_low * &b_high, &a_high * &b_low, &a_high * &b_high];
        corners.sort();
        let [low, _, _, high] = corners;
        (low, high)
    });
    let new = declare(corners);
    PROOF.with_borrow_mut(|proof| proof.products.insert(pair, new));
    new
}

/// Takes as a fact that the product of two factors, each within `0..=most`, is within `0..=most²`.
pub fn assume_product_within(product: &Form, most: i128) {
    assume(&product.within(&Form::constant(0), &Form::constant(BigInt::from(most).pow(2))));
}

impl Form {
    fn of(unknown: usize) -> Self {
        Self([(unknown, BigInt::one() << SCALE)].into())
    }

    pub fn constant(value: impl Into<BigInt>) -> Self {
        Self::default() + Self([(ONE, value.into() << SCALE)].into())
    }

    /// Its value if every unknown is zero.
    pub fn constant_term(&self) -> Self {
        Self(self.0.get(&ONE).map(|it| (ONE, it.clone())).into_iter().collect())
    }

    /// For a constant that is not zero, the greatest `n` for which `2ⁿ` is at most its size.
    pub fn magnitude(&self) -> Option<i64> {
        self.0.get(&ONE).map(|it| it.bits() as i64 - 1 - SCALE)
    }

    /// It is always a multiple of two to this power.
    pub fn unit(&self) -> i64 {
        let zeros = self.0.values().filter_map(BigInt::trailing_zeros).min();
        zeros.map_or(0, |zeros| zeros as i64 - SCALE)
    }

    /// Times `2^bits`.
    pub fn shifted(&self, bits: i64) -> Self {
        assert!(self.unit() + bits >= -SCALE);
        let shift = |it: &BigInt| if bits < 0 { it >> -bits } else { it << bits };
        Self(self.0.iter().map(|(&unknown, it)| (unknown, shift(it))).collect())
    }

    pub fn times(&self, other: &Self) -> Self {
        assert!(self.unit() + other.unit() >= -SCALE);
        let mut sum = Self::default();
        for (&a, x) in &self.0 {
            for (&b, y) in &other.0 {
                sum = sum + Self([(product(a, b), (x * y) >> SCALE)].into());
            }
        }
        sum
    }

    fn within(&self, low: &Self, high: &Self) -> String {
        format!("(and {} {})", self.at_least(low), high.at_least(self))
    }

    fn at_least(&self, other: &Self) -> String {
        let excess = self.clone() - other.clone();
        let mut terms = String::new();
        for (&unknown, scaled) in &excess.shifted(-excess.unit()).0 {
            let factor = integer(&(scaled >> SCALE));
            terms += &if unknown == ONE {
                format!(" {factor}")
            } else {
                format!(" (* {factor} x{unknown})")
            };
        }
        format!("(>= (+ 0 0{terms}) 0)")
    }
}

impl Add for Form {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        for (unknown, coefficient) in other.0 {
            *self.0.entry(unknown).or_default() += coefficient;
        }
        self.0.retain(|_, coefficient| !coefficient.is_zero());
        self
    }
}

impl Sub for Form {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.add(other.times(&Self::constant(-1)))
    }
}

impl Sum for Form {
    fn sum<I: Iterator<Item = Self>>(forms: I) -> Self {
        forms.fold(Self::default(), Add::add)
    }
}

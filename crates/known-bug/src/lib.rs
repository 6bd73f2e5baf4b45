//! For tests: marks one as expected to fail, while its bug is open. docs/KNOWN-ISSUES.md lists those.

use std::env;
use std::process::Command;

/// With this in the environment, each test runs as if it had no mark.
const UNMARKED: &str = "BATON_SHOW_KNOWN_BUGS";

/// The first statement of a test, sync or async, that shows an open bug.
///
/// ```text
/// known_bug!("X2" fails with "waited for" | "gave up");
/// known_bug!("X3" may fail with "was believed");
/// ```
///
/// The test then passes only if it fails with one of those pieces in a panic's message, or in the
/// error that it returns. So a fix makes it fail until the mark is taken off. `may fail` is for a
/// race, whose test may pass too.
///
/// The rest of the test runs in a process of its own, so that a panic on any thread is heard.
/// The mark is not Rust's syntax, so rustfmt leaves it on one line, where a search finds it.
#[macro_export]
macro_rules! known_bug {
    ($id:literal fails with $($piece:literal)|+) => {
        $crate::known_bug!(@ $id, false, $($piece),+)
    };
    ($id:literal may fail with $($piece:literal)|+) => {
        $crate::known_bug!(@ $id, true, $($piece),+)
    };
    (@ $id:literal, $is_race:literal, $($piece:literal),+) => {
        let mark = $crate::Mark { id: $id, is_race: $is_race, pieces: &[$($piece),+] };
        if mark.has_run(::std::any::type_name_of_val(&|| ())) {
            return $crate::Pass::pass();
        }
    };
}

/// What a test can return.
#[doc(hidden)]
pub trait Pass {
    fn pass() -> Self;
}

impl Pass for () {
    fn pass() {}
}

impl<E> Pass for Result<(), E> {
    fn pass() -> Self {
        Ok(())
    }
}

#[doc(hidden)]
pub struct Mark {
    pub id: &'static str,
    pub is_race: bool,
    pub pieces: &'static [&'static str],
}

impl Mark {
    /// Runs the test in which `closure` is, unmarked, and judges it. False within that run.
    pub fn has_run(&self, closure: &str) -> bool {
        if env::var_os(UNMARKED).is_some() {
            return false;
        }
        let path = closure.trim_end_matches("::{{closure}}");
        let (_crate, test) = path.split_once("::").expect("a test is in a crate");
        let mut run = Command::new(env::current_exe().unwrap());
        run.args(["--exact", test, "--nocapture", "--include-ignored"]).env(UNMARKED, "1");
        let output = run.env("RUST_BACKTRACE", "0").output().unwrap();
        let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(out.contains("running 1 test\n"), "{test} is marked, but is not a test");
        eprintln!("{out}{errors}");
        match self.judge(output.status.success(), &errors) {
            Ok(verdict) => eprintln!("known bug {} {verdict}", self.id),
            Err(verdict) => panic!("known bug {} {verdict}", self.id),
        }
        true
    }

    fn judge(&self, has_passed: bool, errors: &str) -> Result<String, String> {
        let errors = format!("\n{errors}");
        let failures = [" panicked at ", "\nError: "].map(|start| errors.split(start).skip(1));
        // The logs of a failed test's cluster follow its message.
        let mut messages = failures.into_iter().flatten().flat_map(|it| it.split("\n--- ").next());
        let has_shown = messages.any(|it| self.pieces.iter().any(|piece| it.contains(piece)));
        match has_passed {
            true if self.is_race => Ok("is a race, and did not show this time".into()),
            true => Err("did not show. If it is fixed, take off its mark".into()),
            false if has_shown => Ok("has shown, as expected".into()),
            false => Err(format!("fails with {:?}, but the test failed otherwise", self.pieces)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_marked_test_passes_only_by_failing_as_its_bug_does_unless_that_is_a_race() {
        let expected = "thread 'it' panicked at it.rs:1:1:\na write was lost";
        let other = "a write was lost\nthread 'it' panicked at it.rs:1:1:\nno file\n--- n1\nhung";
        for is_race in [false, true] {
            let mark = Mark { id: "X1", is_race, pieces: &["hung", "was lost"] };
            assert!(mark.judge(false, expected).is_ok());
            assert!(mark.judge(false, other).is_err());
            assert_eq!(mark.judge(true, expected).is_ok(), is_race);
        }
    }

    #[test]
    fn a_panic_on_another_thread_is_heard() {
        known_bug!("X1" fails with "was lost");
        std::thread::scope(|scope| drop(scope.spawn(|| panic!("a write was lost"))));
    }

    #[test]
    fn an_error_that_a_test_returns_is_heard() -> Result<(), &'static str> {
        known_bug!("X1" fails with "was lost");
        Err("a write was lost")
    }

    #[test]
    fn an_async_test_can_be_marked() {
        let test: Pin<&mut dyn Future<Output = ()>> = pin!(async {
            known_bug!("X1" fails with "was lost");
            panic!("a write was lost");
        });
        assert!(test.poll(&mut Context::from_waker(Waker::noop())).is_ready());
    }
}

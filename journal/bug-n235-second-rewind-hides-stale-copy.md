# N235: a second rewind hides that a stale copy has missed the first (open)

- **Found by:** a model developer, while fixing [N234](bug-n234-second-rewind-keeps-copies-demoted.md). Shown in lockstep only.
- **Symptom:** a replica is down through a rewind by bdbd3e2, a second jump of the clocks that is at least as large, and its rewind by this release. Its ended hold of 40,000 kW then replaces one of 70,000 kW.
- **Cause:** the second distance moves the copy to the first rewind's slot or below, so it is not demoted. It is still ahead of the writes from within the first clock error after that rewind.
- **Not fixed,** by argument: the threshold must move by the later distance only if the state lacks the first. The state has only the sum, and the key file does not say which release made a rewind.
  Moving it always would demote correct copies after two rewinds by this release. A fix needs each rewind's distance in a stored format.
- **Test:** `TestKnownIssueSecondRewindHidesAStaleCopy`. `TestStaleCopyThatMissedTwoRewindsReplacesNoHold` is its control.

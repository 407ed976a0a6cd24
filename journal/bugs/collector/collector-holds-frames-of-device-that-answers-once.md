# A set change bit makes the frames of a device that answers once wait for 70 s

- **Found by** an independent tester (a model), on real processes. No release has this bug.
- **Symptom.** The collector started, or reconnected, to a newly set bit. It stored nothing for 70 s. A kill lost those frames, and a change left them undecoded.
- **Cause.** The frames need a second configuration frame, which only a new connection gives, and the collector reconnected only after 70 s.
- **Fix.** It reconnects once a request after a stop command is unanswered, after about 5 s.
- **Test.** `TestUnansweredConfirmationOfAChangeBitEndsTheSession`.
- **Open.** A change within those 5 s leaves the frames undecoded, because the same bytes come from a device that changed before its first frame.
  `TestFramesOfADeviceThatAnswersOnceJustBeforeAChangeAreDecoded` is expected to fail. A [later fix](collector-kill-loses-waiting-frames.md) keeps them across a kill.

package c37118source

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/collector/testframes"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// collectSessions runs a TCP device on a simulated clock. In script, | is a new connection, and 0 and 1 are frames with that change bit.
// A and B are configurations of one size, which are sent only on request; a and b need none. A period is testConfirmationTimeout.
// M is a minute, and D is DropCopy. At !, the collector must end the session, and at ? it must not.
// The result has the configuration of each frame, or - if it is not stored. A lowercase letter is a suspect frame
// that is stored, and of which a copy is kept with both configurations.
func collectSessions(t *testing.T, script string) (result string, commands []c37118.Command) {
	r, now, isRequested := newTestReceiver("tcp"), time.Unix(testframes.FirstSecond, 0), false
	var symbols []byte
	advanceTime := func(duration time.Duration) {
		now = now.Add(duration)
		output := r.TakeOutput(now, false)
		visitFrames(t, output.Batches, func(frameTime int64, magnitudes map[string]float64) {
			index := int((frameTime - testframes.GetTime(0)) * testframes.Rate / 1e9)
			symbols[index-1] = "-AB"[int(magnitudes["VA"])/index]
		})
		for _, undecoded := range output.Undecoded {
			for frameTime, magnitude := range readCapture(t, slices.Concat(undecoded.After, undecoded.Frames, undecoded.After)) {
				if index := int((frameTime - testframes.GetTime(0)) * testframes.Rate / 1e9); symbols[index-1] == 'A' {
					require.EqualValues(t, 2*index, magnitude)
					symbols[index-1] = 'a'
				}
			}
		}
		selected := r.selectCommands(now)
		commands, isRequested = append(commands, selected...), isRequested || slices.Contains(selected, c37118.CommandSendConfig2)
	}
	for _, symbol := range script {
		switch symbol {
		case '|':
			r.startSession(now)
		case 'D':
			r.DropCopy()
		case 'M':
			now = now.Add(changeFlagDuration)
		case '!', '?':
			require.Equal(t, symbol == '!', r.checkHeldFrames(now) != nil)
		case '.':
			for range 20 {
				advanceTime(testConfirmationTimeout / 20)
			}
		case '0', '1':
			symbols = append(symbols, '-')
			r.receiveBytes(new(c37118.Splitter), testframes.EncodeData(testframes.IDCode, testframes.BuildConfig(1, "VA"), uint16(symbol-'0')*testframes.ChangeBit, len(symbols), len(symbols)+1), now)
		default:
			if index := strings.IndexRune("ABab", symbol); isRequested || index >= 2 {
				r.receiveBytes(new(c37118.Splitter), testframes.EncodeConfig(c37118.TypeConfig2, testframes.IDCode, testframes.BuildConfig(float64(1+index%2), "VA")), now)
				isRequested = false
			}
		}
		advanceTime(time.Second / testframes.Rate)
	}
	if suspectCount := int(r.counters.Get(source.SuspectFrames)); suspectCount != strings.Count(string(symbols), "a") {
		symbols = fmt.Appendf(symbols, ", %d suspect", suspectCount)
	}
	return string(symbols), commands
}

func TestConfigurationBeforeTheFirstFrameIsConfirmed(t *testing.T) {
	for _, test := range []struct{ description, script, expected string }{
		{"no change", "|A0A0|A0A0", "AAAA"},
		{"start, bit before the change", "|A0B00", "-BB"},
		{"start, bit after the change or permanent", "|A1B11", "-BB"},
		{"reconnection, bit before the change", "|A1A1|A0B0", "AABB"},
		{"reconnection, bit after the change", "|A0A0|A1B1", "AABB"},
		{"bit set only while disconnected", "|A0A0|A0B0", "AA-B"},
		{"change without a bit before the confirmation", "|A00b0", "--B"},
		{"no second answer", "|A00.0?", "AAA"},
		{"one answer for each connection", "|A00.?|A0.0?M|A0.0?", "AAAAAA"},
		{"assumption contradicted", "|A0.0b0", "aaB"},
		{"assumption contradicted at a reconnection", "|A00|B0.", "aaB"},
		{"assumption contradicted after a break that can hide the bit", "|A0A0M|A0.0b0", "AAaaB"},
		{"assumption contradicted after the copy has expired", "|A0.MMM0|B0.", "AAB, 2 suspect"},
		{"assumption contradicted after the copy was dropped", "|A0.D0b0", "AAB, 2 suspect"},
		{"assumption confirmed before a change", "|A0.0a0b0", "AAAB"},
		{"assumption confirmed by a reconnection before a change", "|A0.|A0.0b0", "AAAB"},
		{"assumption before a change with the bit", "|A0.01B1", "AABB"},
		{"late second answer after an edge", "|A1A1|A0.0B0", "AABBB"},
		{"late second answer at a start with the bit", "|A1.1B1", "--B"},
		{"permanent bit and a change after the start", "|A1.1.1b1", "---B"},
		{"permanent bit and one answer for each connection", "|A1.1|A1.1", "AAAA"},
	} {
		t.Run(test.description, func(t *testing.T) {
			actual, _ := collectSessions(t, test.script)
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestUnansweredConfirmationStopsNoDevice(t *testing.T) {
	actual, commands := collectSessions(t, "|A0.0.0.0")
	require.Equal(t, "AAAA", actual)
	require.NotContains(t, commands, c37118.CommandStop)
}

func TestDeviceThatStopsAtARequestIsStartedAgain(t *testing.T) {
	const request, start = c37118.CommandSendConfig2, c37118.CommandStart
	_, commands := collectSessions(t, "|A0A.0")
	require.Equal(t, []c37118.Command{request, start, request, start}, slices.Compact(commands))
	_, commands = collectSessions(t, "|A0A0.0")
	require.Equal(t, []c37118.Command{request, start, request}, commands)
}

func TestDeviceThatClosesItsConnectionAtARequestGetsASessionWithoutOne(t *testing.T) {
	for script, expected := range map[string]c37118.Command{
		"|A0|A0|A0":           c37118.CommandSendConfig2,
		"|A0|A0|A0A0|A0":      c37118.CommandSendConfig2,
		"|A0|A0||A0||A0.0":    c37118.CommandStart,
		"|A0|A0|A0|A0.|A0":    c37118.CommandSendConfig2,
		"|A0|A0|A0|A0.|A0|A0": c37118.CommandStart,
	} {
		_, commands := collectSessions(t, script)
		require.Equal(t, expected, commands[len(commands)-1], script)
	}
}

func TestUnansweredConfirmationOfAChangeBitEndsTheSession(t *testing.T) {
	actual, _ := collectSessions(t, "|A1.1.?1.!|A1.1..?|B0.0..!|B0.0..?")
	require.Equal(t, "AAAAABBBB", actual)
}

func TestDeviceThatSendsItsConfigurationOnlyToANewConnectionIsReconnected(t *testing.T) {
	actual, _ := collectSessions(t, "|A0.01?M1?M1!|A1.1?")
	require.Equal(t, "AAAAAAA", actual)
}

// The same bytes come from a device that changed before its first frame, and then set the bit for a short time.
func TestFramesBeforeAChangeDuringTheConfirmationAreKeptUndecoded(t *testing.T) {
	s := newKillSimulation(t, "tcp")
	require.Equal(t, "--BB", s.runScript("A1.1|B0...|B0."))
	require.Len(t, s.undecoded, 1)
	kept := s.undecoded[0]
	expected := map[int64]float64{}
	for _, index := range s.sentIndexes[:2] {
		expected[testframes.GetTime(index)] = float64(index)
	}
	require.Equal(t, expected, readCapture(t, slices.Concat(kept.Before, kept.Frames, kept.Before)))
}

func TestKnownIssueChangeBeforeTheFirstFrameOfADeviceThatAnswersOnce(t *testing.T) {
	var err error
	if actual, _ := collectSessions(t, "|A0.0b0"); strings.ContainsAny(actual, "Aa") {
		err = fmt.Errorf("frames of configuration B are decoded as %s", actual)
	}
	expectedfailure.RequireFailure(t, err, "frames of configuration B are decoded as")
}

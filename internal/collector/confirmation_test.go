package collector

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

const testConfirmationTimeout = 2 * time.Second

// collectSessions runs a TCP device on a simulated clock. In script, | is a new connection, and 0 and 1 are frames with that change bit.
// A and B are configurations of one size, which are sent only on request; a and b need none. A period is testConfirmationTimeout.
// At !, the collector must end the session, and at ? it must not.
// The result has the configuration of each frame, or - if it is not stored.
func collectSessions(t *testing.T, script string) (result string, commands []c37118.Command) {
	options := newIdleCollector(t, 1<<20, 1<<20).options
	options.Devices[0].Address, options.ConfirmationTimeout = "tcp://device.invalid:1", testConfirmationTimeout
	c, err := New(options)
	require.NoError(t, err)
	r, now, isRequested := c.receivers[0], time.Unix(firstSecond, 0), false
	var symbols []byte
	advanceTime := func(duration time.Duration) {
		now = now.Add(duration)
		for _, next := range r.takeBatches(now, false) {
			_, config, err := decodeSource(next.source)
			require.NoError(t, err)
			times, values := next.decodeFrames(config, nil, nil)
			for index := range symbols {
				if row := slices.Index(times, getFrameTime(index+1)); row >= 0 {
					symbols[index] = "-AB"[int(values[row*len(values)/len(times)+2])/(index+1)]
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
		case '!', '?':
			require.Equal(t, symbol == '!', r.checkHeldFrames(now) != nil)
		case '.':
			for range 20 {
				advanceTime(testConfirmationTimeout / 20)
			}
		case '0', '1':
			symbols = append(symbols, '-')
			r.receiveBytes(new(c37118.Splitter), encodeDataFrames(testIDCode, buildConfig(1, "VA"), uint16(symbol-'0')*changeBit, len(symbols), len(symbols)+1), now)
		default:
			if index := strings.IndexRune("ABab", symbol); isRequested || index >= 2 {
				r.receiveBytes(new(c37118.Splitter), encodeConfigFrames(c37118.TypeConfig2, testIDCode, buildConfig(float64(1+index%2), "VA")), now)
				isRequested = false
			}
		}
		advanceTime(time.Second / testRate)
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
		{"no second answer", "|A00.0", "AAA"},
		{"no second answer before a reconnection", "|A00|B0.", "AAB"},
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
	const request = c37118.CommandSendConfig2
	require.Equal(t, []c37118.Command{request, c37118.CommandStart, request, request}, commands)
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

func TestFramesOfADeviceThatAnswersOnceJustBeforeAChangeAreDecoded(t *testing.T) {
	var err error
	if actual, _ := collectSessions(t, "|A1.1|B0...|B0."); actual != "AABB" {
		err = fmt.Errorf("the frames are decoded as %s", actual)
	}
	expectedfailure.RequireFailure(t, err, "the frames are decoded as --BB")
}

func TestSessionWithUnconfirmedFramesResetsTheBackoff(t *testing.T) {
	t.Parallel()
	const sessionCount = 20
	server, device := listenTCP(t)
	startCollector(t, memfs.New(), func(options *Options) { options.ConfirmationTimeout = testDeadline }, device)
	config, start := buildConfig(1, "VA"), time.Now()
	for index := range sessionCount {
		server.startStreaming(config)
		server.send(encodeDataFrames(testIDCode, config, 0, index, index+1))
		require.NoError(t, server.conn.(*net.TCPConn).CloseWrite())
	}
	// The delays total at most 1 s with the reset, and at least 14 s without it.
	require.Less(t, time.Since(start), 14*time.Second)
}

func TestChangeBeforeTheFirstFrameOfADeviceThatAnswersOnceIsNoticed(t *testing.T) {
	var err error
	if actual, _ := collectSessions(t, "|A0.0b0"); strings.Contains(actual, "A") {
		err = fmt.Errorf("frames of configuration B are decoded as %s", actual)
	}
	expectedfailure.RequireFailure(t, err, "frames of configuration B are decoded as")
}

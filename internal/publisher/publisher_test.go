package publisher

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

var discardingLogger = slog.New(slog.DiscardHandler)

func loadText(t *testing.T, text string) ([]Output, error) {
	path := filepath.Join(t.TempDir(), "outputs.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadOutputs(path)
}

func TestLoadOutputs(t *testing.T) {
	const valid = "[[output]]\r\nid_code = 1\r\nrate = 30\r\nprefixes = ['a/']\r\n"
	outputs, err := loadText(t, "\uFEFF"+valid)
	require.NoError(t, err)
	assert.Equal(t, "127.0.0.1:4712", outputs[0].Listen)
	for text, expected := range map[string]string{
		"":                                    "no [[output]]",
		valid + valid:                         "output 2 (id_code=1): an earlier output",
		valid + "listen = ':4712'":            "no authentication",
		valid + "listen = '0.0.0.0:4712'":     "no authentication",
		valid + "listen = '4712'":             "expected HOST:PORT",
		valid + "allow = ['ems']":             `allow has "ems"`,
		valid + "wait = '1h'":                 `wait="1h"`,
		valid + "prefix = 'a'":                "5| prefix",
		"[[output]]\nid_code = 1\nrate = 30":  "prefixes and tags",
		"[[output]]\nid_code = 1\nrate = 241": "rate=241",
		"[[output]]\nid_code = 70000":         "2| id_code",
	} {
		_, err := loadText(t, text)
		assert.ErrorContains(t, err, expected)
	}
}

func newStream(name string, tags map[string]string) series.Stream {
	return series.Stream{ID: series.IDFromName(name), Name: name, Tags: tags}
}

// buildFleet returns stations that all have the same name and IDCODE, and 18 bytes of data.
func buildFleet(stationCount int) (groups []streamGroup) {
	for index := range stationCount {
		directory, tags := fmt.Sprintf("a-long-region-name/%d/", index), map[string]string{"station": "PMU", "id_code": "1", "unit": "rad"}
		groups = append(groups, streamGroup{status: new(newStream(directory+"status", nil)), directory: directory,
			channels: []series.Stream{newStream(directory+"V.angle", tags), newStream(directory+"V.magnitude", map[string]string{"scale": "2"})}})
	}
	return groups
}

func TestFrameLimits(t *testing.T) {
	_, err := buildLayout(&Output{Rate: 30}, buildFleet(1311))
	require.ErrorContains(t, err, "config_frame = 3")
	_, err = buildLayout(&Output{Rate: 30, ConfigFrame: 3}, buildFleet(3640))
	require.ErrorContains(t, err, "65520 bytes")

	for frameType, stationCount := range map[c37118.FrameType]int{c37118.TypeConfig2: 1310, c37118.TypeConfig3: 3639} {
		l, err := buildLayout(&Output{Rate: 30, ConfigFrame: 3}, buildFleet(stationCount))
		require.NoError(t, err)
		config, err := c37118.ParseConfig(frameType, l.configBodies[frameType])
		require.NoError(t, err)
		names, idCodes := map[string]bool{}, map[uint16]bool{}
		for _, station := range config.Stations {
			names[station.Name], idCodes[station.IDCode] = true, true
		}
		assert.Len(t, names, stationCount)
		assert.Len(t, idCodes, stationCount)
		assert.Len(t, newFrameBuffer(l, 0, 1).takeFrame(nil), config.DataBytes()+16)
	}
}

func TestFrameAssembly(t *testing.T) {
	l, err := buildLayout(&Output{Rate: 30}, buildFleet(1))
	require.NoError(t, err)
	config, err := c37118.ParseConfig(c37118.TypeConfig2, l.configBodies[c37118.TypeConfig2])
	require.NoError(t, err)
	var streams []series.Stream
	for _, column := range l.columns {
		streams = append(streams, column.stream)
	}
	buffer := newFrameBuffer(l, 0, 5)
	applyChanges(buffer, l.bindColumns(), []series.Change{
		// The second time is between two frames, the third is rounded, and the last two are outside the buffer.
		{Streams: streams, Times: []int64{0, 8_333_333, 33e6, 100e6, 166_666_667, -1}, Values: []float64{1, 1, 1, 9, 9, 9, 2, 2, 2, 4, 4, 4, 9, 9, 9, 9, 9, 9}},
		{Streams: streams[1:], Times: []int64{67e6}, Values: []float64{3, 3}},
		{Streams: streams[2:], Kind: series.IntervalDeleted, Interval: series.Interval{Start: 90e6, End: 110e6}},
		{Streams: streams, Times: []int64{133e6}, Values: []float64{0.5, 5, 5}},
	})
	for _, expected := range []string{"[1 2 1]", "[2 4 2]", "[32768 6 3]", "[32772 8 NaN]", "[32768 10 -1.283185362815857]", "[32768 NaN NaN]"} {
		frame := buffer.takeFrame(nil)
		assert.Equal(t, expected, fmt.Sprint(config.AppendValues(nil, frame[14:])[:3]))
	}
}

// The ranges of the status and of the first channel have received the preferred run 1. That of the second channel has only run 2.
func TestKnownIssueValidFrameMixesTwoRuns(t *testing.T) {
	l, err := buildLayout(&Output{Rate: 30}, buildFleet(1))
	require.NoError(t, err)
	config, err := c37118.ParseConfig(c37118.TypeConfig2, l.configBodies[c37118.TypeConfig2])
	require.NoError(t, err)
	buffer := newFrameBuffer(l, 0, 1)
	for index, value := range []float64{0, 1, 2} {
		applyChanges(buffer, l.bindColumns(), []series.Change{{Streams: []series.Stream{l.columns[index].stream}, Times: []int64{0}, Values: []float64{value}}})
	}
	if values := config.AppendValues(nil, buffer.takeFrame(nil)[14:]); values[0] == 0 {
		err = fmt.Errorf("a valid frame has two runs: %v", values[:3])
	}
	expectedfailure.RequireFailure(t, err, "a valid frame has two runs")
}

func TestDiscontinuedChannelIsOmitted(t *testing.T) {
	group := buildFleet(1)[0]
	current := group.channels[1]
	group.removeDiscontinuedChannels(map[series.StreamID]int64{group.channels[0].ID: series.MinTime, current.ID: 1e18})
	assert.Equal(t, []series.Stream{current}, group.channels)
}

func TestSlowReceiverDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = 100 * time.Millisecond
		output := &Output{IDCode: 1, Rate: 10}
		l, err := buildLayout(output, buildFleet(1))
		require.NoError(t, err)
		source := newLiveSource(l, wait, nil, discardingLogger)
		go source.produceFrames(t.Context())
		connect := func() net.Conn {
			near, far := net.Pipe()
			r := &receiver{conn: far, logger: discardingLogger, endpoints: []*endpoint{{output, l, source}}, transmissions: map[*endpoint]func(){}}
			go r.serveCommands(t.Context())
			_, err := near.Write(c37118.EncodeCommand(c37118.CommandStart, 1, 0))
			require.NoError(t, err)
			return near
		}
		slow, fast, start, frame := connect(), connect(), time.Now(), make([]byte, len(l.emptyBody)+16)
		for index := range 100 {
			_, err := io.ReadFull(fast, frame)
			require.NoError(t, err)
			require.Equal(t, wait+time.Duration(index)*100*time.Millisecond, time.Since(start))
		}
		_, err = slow.Read(frame)
		assert.ErrorIs(t, err, io.EOF)
	})
}

func TestListenerAnswersOnlyAllowedReceivers(t *testing.T) {
	all := selection.Selection{Prefixes: []string{""}}
	outputs := []Output{{IDCode: 1, Rate: 1, Selection: all}, {IDCode: 2, Rate: 1, Selection: all, Allow: []string{"127.0.0.2", "127.1.0.0/16"}}}
	require.NoError(t, parseOutputs(outputs))
	l, err := buildLayout(&outputs[0], buildFleet(1))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		serveReceivers(ctx, listener, []*endpoint{{&outputs[0], l, nil}, {&outputs[1], l, nil}}, discardingLogger)
	})
	isAnswered := func(request []byte) bool {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(request)
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	}
	assert.True(t, isAnswered(c37118.EncodeCommand(c37118.CommandSendConfig2, 1, 0)))
	assert.False(t, isAnswered(c37118.EncodeCommand(c37118.CommandSendConfig2, 2, 0)), "the address is not allowed")
	assert.False(t, isAnswered(c37118.EncodeCommand(c37118.CommandSendConfig2, 3, 0)), "the IDCODE is unknown")
	assert.False(t, isAnswered([]byte("GET / HTTP/1.1\r\n\r\n")))
}

//go:build e2e

package outputtest

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

const (
	recordedRate   = 30
	recordedSecond = 1_700_000_000
	recordedFrames = 3 * recordedRate
	absentStatus   = 0x8000
)

// receiver is a client of one output.
type receiver struct {
	t        testing.TB
	conn     net.Conn
	idCode   uint16
	splitter c37118.Splitter
	buffer   []byte
	frames   []c37118.Frame
}

func connectReceiver(t testing.TB, address string, idCode uint16) *receiver {
	r := &receiver{t: t, idCode: idCode, buffer: make([]byte, 1<<17)}
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		r.conn = conn
		return err == nil
	}, waitTimeout, pollInterval)
	t.Cleanup(func() { r.conn.Close() })
	return r
}

func (r *receiver) sendCommand(command c37118.Command) {
	_, err := r.conn.Write(c37118.EncodeCommand(command, r.idCode, 0))
	require.NoError(r.t, err)
}

func (r *receiver) readFrame() c37118.Frame {
	require.NoError(r.t, r.conn.SetReadDeadline(time.Now().Add(waitTimeout)))
	for len(r.frames) == 0 {
		size, err := r.conn.Read(r.buffer)
		require.NoError(r.t, err)
		require.Zero(r.t, r.splitter.Push(r.buffer[:size], func(frame c37118.Frame) {
			frame.Body = slices.Clone(frame.Body)
			r.frames = append(r.frames, frame)
		}))
	}
	frame := r.frames[0]
	r.frames = r.frames[1:]
	return frame
}

func (r *receiver) readConfig() *c37118.Config {
	r.sendCommand(c37118.CommandSendConfig3)
	for fragments := new(c37118.Reassembler); ; {
		body, err := fragments.Add(r.readFrame().Body)
		require.NoError(r.t, err)
		if body != nil {
			config, err := c37118.ParseConfig(c37118.TypeConfig3, body)
			require.NoError(r.t, err)
			return config
		}
	}
}

// importRecording stores the frames of a concentrator with a polar and a rectangular station.
func (f *fixture) importRecording(t *testing.T) {
	config := &c37118.Config{TimeBase: recordedRate, DataRate: recordedRate, Stations: []c37118.Station{
		{Name: "NORTH", IDCode: 11, Format: 15, NominalFrequency: 60, Phasors: []c37118.Phasor{{Name: "VA"}, {Name: "IA", IsCurrent: true}},
			Analogs: []c37118.Analog{{Name: "TAP"}}, Digitals: [][16]string{{"BREAKER"}}},
		{Name: "SOUTH", IDCode: 12, Format: 14, NominalFrequency: 50, Phasors: []c37118.Phasor{{Name: "VB"}}},
	}}
	content := c37118.EncodeConfigFrames(c37118.TypeConfig2, 1, config.Encode(c37118.TypeConfig2))
	for index := range recordedFrames {
		offset, status := float32(index)/7, []uint16{0, 0x2000, 0xC000, 0x0803}[index%4]
		body := c37118test.Pack(status, []float32{7200 + offset, 0.5, 140, -offset / 8, 60.25, offset, 3}, uint16(index),
			uint16(0), []float32{-offset, 230, 49.5, float32(math.NaN())})
		content = c37118.Frame{Version: 1, IDCode: 1, Seconds: uint32(recordedSecond + index/recordedRate), Fraction: uint32(index % recordedRate), Body: body}.AppendTo(content)
	}
	path := t.TempDir() + "/recording.bin"
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, f.startCommand(t, "import", path, "--prefix", "recorded").Wait())
}

func (f *fixture) testReplay(t *testing.T) {
	f.importRecording(t)
	address := testport.ReserveAddress(t)
	const output = "[[output]]\nid_code = %d\nlisten = %q\nrate = %d\nprefixes = ['recorded/']\n"
	path := writeFile(t, fmt.Sprintf(output+output, 7, address, recordedRate, 8, address, 10))
	publish := f.startCommand(t, "publish", path, "--speed", "10", "--start", fmt.Sprint(int64(recordedSecond*1e9)), "--end", fmt.Sprint(int64((recordedSecond+3)*1e9)))

	t.Run("tshark", func(t *testing.T) {
		r := connectReceiver(t, address, 8)
		var frames []c37118.Frame
		for _, command := range []c37118.Command{c37118.CommandSendHeader, c37118.CommandSendConfig1, c37118.CommandSendConfig3, c37118.CommandSendConfig2} {
			r.sendCommand(command)
			frames = append(frames, r.readFrame())
		}
		r.sendCommand(c37118.CommandStart)
		for range 30 {
			frames = append(frames, r.readFrame())
		}
		decoded := decodeWithTshark(t, frames)
		assert.Equal(t, len(frames), strings.Count(decoded, "[Checksum Status: Good]"), decoded)
		assert.NotContains(t, decoded, "Malformed")
		assert.Equal(t, 30, strings.Count(decoded, "Actual frequency value: 60.25"))
		for _, expected := range []string{`Station: "NORTH `, "7203.000V ∠ 28.648°", "140.000A", "BREAKER", "Rate of transmission: 10 frame(s) per second"} {
			assert.Contains(t, decoded, expected)
		}
		_, err := r.conn.Read(r.buffer)
		require.Error(t, err, "a frame follows the end of the replay")
	})

	t.Run("collect", func(t *testing.T) {
		f.startCommand(t, "collect", writeFile(t, fmt.Sprintf("[[device]]\nname = 'copy'\nid_code = 7\naddress = 'tcp://%s'\n", address)))
		require.NoError(t, publish.Wait())
		originals, _, err := f.connection.FindStreams(t.Context(), series.StreamFilter{Prefix: "recorded/"}, 0)
		require.NoError(t, err)
		require.Len(t, originals, 15)
		for _, original := range originals {
			expected, err := f.connection.Raw(t.Context(), original.ID, series.AllTime)
			require.NoError(t, err)
			require.Len(t, expected.Times, recordedFrames)
			id := series.IDFromName(strings.Replace(original.Name, "recorded", "copy", 1))
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				actual, err := f.connection.Raw(t.Context(), id, series.AllTime)
				require.NoError(c, err)
				require.Equal(c, fmt.Sprint(expected), fmt.Sprint(actual), original.Name)
			}, waitTimeout, pollInterval)
			copies, err := f.connection.Describe(t.Context(), []series.StreamID{id})
			require.NoError(t, err)
			original.Tags["device"] = "copy"
			assert.Equal(t, original.Tags, copies[0].Tags)
		}
	})
}

// testDeclarations has an untagged 50 Hz station, whose last frequency is filler, and is followed by one in the future.
func (f *fixture) testDeclarations(t *testing.T) {
	streams := []series.Stream{newStream("live/declared/F", "unit", "Hz"), newStream("live/declared/I_MAG", "unit", "mA"), newStream("live/declared/I_ANG", "unit", "deg")}
	now := time.Now().UnixNano()
	for index, points := range []series.Points{
		{Times: []int64{now - 1e9, now, now + int64(24*time.Hour)}, Values: []float64{50.01, 0, 60}},
		{Times: []int64{now}, Values: []float64{2500}}, {Times: []int64{now}, Values: []float64{350}},
	} {
		set, err := f.writer.NewStreamSet(streams[index : index+1])
		require.NoError(t, err)
		_, err = set.Write(t.Context(), points.Times, points.Values)
		require.NoError(t, err)
	}
	require.NoError(t, f.writer.Flush(t.Context()))
	address := testport.ReserveAddress(t)
	publish := f.startCommand(t, "publish", writeFile(t, fmt.Sprintf("[[output]]\nid_code = 7\nlisten = %q\nrate = 10\nprefixes = ['live/declared/']\n", address)))
	station := connectReceiver(t, address, 7).readConfig().Stations[0]
	assert.Equal(t, 50.0, station.NominalFrequency)
	require.Len(t, station.Phasors, 1)
	assert.True(t, station.Phasors[0].IsCurrent)
	publish.terminate(t)
}

func decodeWithTshark(t *testing.T, frames []c37118.Frame) string {
	if _, err := exec.LookPath("tshark"); err != nil {
		t.Skip("tshark is not installed")
	}
	var dump bytes.Buffer
	for _, frame := range frames {
		dump.WriteString(hex.Dump(frame.AppendTo(nil)))
	}
	command := exec.Command("sh", "-c", "text2pcap -q -a -T 4712,50000 - - | tshark -r - -V -O synphasor")
	command.Stdin = &dump
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}

// testLive has the stations "late", whose values arrive after the wait, "one", whose node is killed, and "two", which has no placement key.
func (f *fixture) testLive(t *testing.T) {
	const rate, wait = 10, time.Second
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	getValue := func(index int64) float64 { return float64(index % 1000) }
	for prefix, delay := range map[string]int64{"live/late::": 2 * rate, "live/one::": 0, "live/two/": 0} {
		streams := []series.Stream{newStream(prefix + "status"), newStream(prefix+"V_MAG", "unit", "kV"), newStream(prefix+"V_ANG", "unit", "deg"), newStream(prefix+"F", "unit", "Hz")}
		set, err := f.writer.NewStreamSet(streams)
		require.NoError(t, err)
		_, err = f.writer.CreateStreams(ctx, streams...)
		require.NoError(t, err)
		group.Go(func() {
			for index := time.Now().Unix() * rate; ctx.Err() == nil; index++ {
				time.Sleep(time.Until(time.Unix(0, getFrameTime(index+delay, rate))))
				_, _ = set.Write(ctx, []int64{getFrameTime(index, rate)}, []float64{0x0800, getValue(index), 180, 60}) // The frames show a failure.
			}
		})
	}
	require.NoError(t, f.writer.Flush(ctx))
	address := testport.ReserveAddress(t)
	content := fmt.Sprintf("[[output]]\nid_code = 7\nlisten = %q\nrate = %d\nwait = '%v'\nprefixes = ['live/']\n", address, rate, wait)
	path := writeFile(t, content)
	publish := f.startCommand(t, "publish", path)
	r := connectReceiver(t, address, 7)
	config := r.readConfig()
	r.sendCommand(c37118.CommandStart)

	var previousIndex int64
	// readUntilComplete checks each frame, until both punctual stations are unflagged for a second after start.
	readUntilComplete := func(start time.Time) {
		for completeCount := 0; completeCount < rate; {
			require.Less(t, time.Since(start), waitTimeout)
			frame := r.readFrame()
			index := int64(frame.Seconds)*rate + int64(frame.Fraction)*rate/int64(config.TimeBase)
			require.True(t, previousIndex == 0 || index == previousIndex+1, "frame %d follows %d", index, previousIndex)
			previousIndex = index
			stations := slices.Collect(slices.Chunk(config.AppendValues(nil, frame.Body), 5))
			require.Equal(t, "[32768 NaN NaN NaN NaN]", fmt.Sprint(stations[0]))
			completeCount++
			for _, actual := range stations[1:] {
				if int(actual[0])&absentStatus != 0 || getFrameTime(index, rate) < start.UnixNano() {
					completeCount = 0
				}
				if int(actual[0])&absentStatus == 0 {
					require.Equal(t, []float64{0x0800, 1000 * getValue(index), float64(float32(math.Pi)), 60}, actual[:4])
				}
			}
		}
	}
	readUntilComplete(time.Now())
	f.killOwner(t, "live/one::status")
	readUntilComplete(time.Now())

	reload := func(content, expectedLog string) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		require.NoError(t, publish.Process.Signal(syscall.SIGHUP))
		publish.waitForLog(t, expectedLog)
	}
	reload(content+"allow = ['nobody']\n", "was not reloaded")
	readUntilComplete(time.Now())
	reload(strings.Replace(content, "live/", "live/two/", 1), "was reloaded")
	require.Len(t, connectReceiver(t, address, 7).readConfig().Stations, 1)
	publish.terminate(t)
	t.Run("declarations", f.testDeclarations)
}

// A device has changed the definition of a channel after one second, so no frame has a value for both of its streams.
func (f *fixture) testReplayAcrossAChangedChannel(t *testing.T) {
	const start = int64(recordedSecond * 1e9)
	times := []int64{start, start + 1e9, start + 3e9, start + 4e9}
	f.writePoints(t, newStream("recorded/change/pmu/constant"), times, 1, 1, 1, 1)
	f.writePoints(t, newStream("recorded/change/pmu/former"), times[:2], 2, 2)
	f.writePoints(t, newStream("recorded/change/pmu/later"), times[2:], 3, 3)
	path := writeFile(t, fmt.Sprintf("[[output]]\nid_code = 7\nlisten = %q\nrate = 1\nprefixes = ['recorded/change/']\n", testport.ReserveAddress(t)))
	for end, expected := range map[int64]string{times[2]: "", times[3] + 1: `"streams":["recorded/change/pmu/former","recorded/change/pmu/later"],` +
		`"complete_from":"2023-11-14T22:13:23Z","complete_until":"2023-11-14T22:13:21Z"`} {
		publish := f.startCommand(t, "publish", path, "--dry-run", "--start", fmt.Sprint(start), "--end", fmt.Sprint(end))
		require.NoError(t, publish.Wait())
		require.Contains(t, publish.readLog(), expected)
		require.Equal(t, expected != "", strings.Contains(publish.readLog(), "begin or end within the replay"))
	}
}

//go:build e2e

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
	"github.com/phasordb/phasordb/test/clustertest/testport"
)

const (
	deviceRate        = 120
	devicePhasorCount = 8
	deviceStreamCount = 4 + 2*devicePhasorCount
	deviceFirstSecond = 1_700_000_000
)

// deviceFleet is a set of simulated PMUs on loopback, and the collect process that reads them.
type deviceFleet struct {
	t          testing.TB
	cluster    *clustertest.Cluster
	deviceFile string
	listeners  []net.Listener
	conns      []net.Conn
	frameCount int
	process    *exec.Cmd

	metricsAddress string
}

func (f *deviceFleet) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func newDeviceFleet(t testing.TB, cluster *clustertest.Cluster, deviceCount int) *deviceFleet {
	f := &deviceFleet{t: t, cluster: cluster, deviceFile: filepath.Join(t.TempDir(), "devices.toml")}
	f.metricsAddress = testport.ReserveAddress(t)
	var text []byte
	for index := range deviceCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		f.requireNoError(err)
		t.Cleanup(func() { listener.Close() })
		f.requireNoError(listener.(*net.TCPListener).SetDeadline(time.Now().Add(10 * time.Minute)))
		f.listeners = append(f.listeners, listener)
		text = fmt.Appendf(text, "[[device]]\nname = 'fleet/%d'\nid_code = 1\naddress = 'tcp://%s'\n", index, listener.Addr())
	}
	f.requireNoError(os.WriteFile(f.deviceFile, text, 0o600))
	return f
}

// startCollector returns once every device has sent its configuration.
func (f *deviceFleet) startCollector() {
	var log bytes.Buffer
	process := exec.Command(clustertest.Binary(f.t), "collect", f.deviceFile, "--url", f.cluster.URL(), "--silence-timeout", "10m",
		"--metrics-listen", f.metricsAddress)
	process.Stderr = &log
	f.requireNoError(process.Start())
	f.t.Cleanup(func() {
		_ = process.Process.Kill() // The process may have ended.
		if _ = process.Wait(); f.t.Failed() {
			f.t.Logf("the log of collect is:\n%s", &log)
		}
	})
	station := c37118.Station{Name: "PMU", Format: 15, NominalFrequency: 60, Phasors: make([]c37118.Phasor, devicePhasorCount)}
	config := &c37118.Config{TimeBase: deviceRate, DataRate: deviceRate, Stations: []c37118.Station{station}}
	f.process, f.conns = process, nil
	for _, listener := range f.listeners {
		conn, err := listener.Accept()
		f.requireNoError(err)
		f.t.Cleanup(func() { conn.Close() })
		configFrame := c37118test.BuildConfigFrames(c37118.TypeConfig2, 1, config, 0)[0].AppendTo(nil)
		f.requireNoError(answerCommand(conn, configFrame))
		go func() {
			for answerCommand(conn, configFrame) == nil {
			}
		}()
		f.conns = append(f.conns, conn)
	}
}

// answerCommand reads one command, and answers it if it requests the configuration.
func answerCommand(conn net.Conn, configFrame []byte) error {
	command := c37118.EncodeCommand(0, 0, 0)
	_, err := io.ReadFull(conn, command)
	if err == nil && c37118.Command(command[len(command)-3]) == c37118.CommandSendConfig2 {
		_, err = conn.Write(configFrame)
	}
	return err
}

func (f *deviceFleet) stopCollector() {
	f.requireNoError(f.process.Process.Signal(syscall.SIGTERM))
	f.requireNoError(f.process.Wait())
}

func computeDeviceValue(device, frame int) float32 { return float32(device) + float32(frame)/64 }

// sendFrames makes every device send for duration, at its real rate.
func (f *deviceFleet) sendFrames(duration time.Duration) {
	const devicesPerGoroutine = 100
	start, count := time.Now(), int(duration*deviceRate/time.Second)
	var group sync.WaitGroup
	for first := 0; first < len(f.conns); first += devicesPerGoroutine {
		group.Go(func() {
			var body, encoded []byte
			for index := range count {
				time.Sleep(time.Until(start.Add(time.Duration(index) * time.Second / deviceRate)))
				for frame, device := f.frameCount+index, first; device < min(first+devicesPerGoroutine, len(f.conns)); device++ {
					body = append(body[:0], 0, 0)
					for range 2*devicePhasorCount + 2 {
						body = binary.BigEndian.AppendUint32(body, math.Float32bits(computeDeviceValue(device, frame)))
					}
					seconds, fraction := uint32(deviceFirstSecond+frame/deviceRate), uint32(frame%deviceRate)
					encoded = c37118.Frame{Version: 1, IDCode: 1, Seconds: seconds, Fraction: fraction, Body: body}.AppendTo(encoded[:0])
					if _, err := f.conns[device].Write(encoded); err != nil {
						f.t.Errorf("device %d: %v", device, err)
						return
					}
				}
			}
		})
	}
	group.Wait()
	f.frameCount += count
}

// waitUntilStored returns once every stream has as many points as frames were sent.
func (f *deviceFleet) waitUntilStored(connection *client.Client) []series.Stream {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		streams, _, err := connection.FindStreams(f.t.Context(), series.StreamFilter{Prefix: "fleet/"}, len(f.conns)*deviceStreamCount)
		f.requireNoError(err)
		var ids []series.StreamID
		for _, stream := range streams {
			ids = append(ids, stream.ID)
		}
		var actual int64
		if len(ids) > 0 {
			windows, err := connection.WithFlaggedSamples().WindowsMany(f.t.Context(), ids, series.Interval{Start: 0, End: 1 << 62}, 1<<62)
			f.requireNoError(err)
			for _, streamWindows := range windows {
				for _, window := range streamWindows {
					actual += int64(window.Count)
				}
			}
		}
		expected := int64(len(f.conns) * deviceStreamCount * f.frameCount)
		if actual == expected {
			return streams
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("%d streams have %d points, expected %d", len(streams), actual, expected)
		}
	}
}

// checkValues compares every stored point with what its device sent.
func (f *deviceFleet) checkValues(connection *client.Client) {
	for _, stream := range f.waitUntilStored(connection) {
		var device int
		_, err := fmt.Sscanf(stream.Tags["device"], "fleet/%d", &device)
		f.requireNoError(err)
		points, err := connection.Raw(f.t.Context(), stream.ID, series.AllTime)
		f.requireNoError(err)
		for frame := range f.frameCount {
			expectedTime, expected := deviceFirstSecond*1e9+(int64(frame)*1e9+deviceRate/2)/deviceRate, float64(computeDeviceValue(device, frame))
			if stream.Tags["unit"] == "" { // The status and the time quality.
				expected = 0
			}
			if points.Times[frame] != expectedTime || points.Values[frame] != expected {
				f.t.Fatalf("frame %d of %s is (%d, %v), expected (%d, %v)", frame, stream.Name, points.Times[frame], points.Values[frame], expectedTime, expected)
			}
		}
	}
}

func (f *deviceFleet) connect() *client.Client {
	connection, err := client.Connect(f.t.Context(), f.cluster.URL(), client.Options{})
	f.requireNoError(err)
	f.t.Cleanup(connection.Close)
	return connection
}

func (f *deviceFleet) applyToNodes(action func(name string) error) {
	for _, process := range f.cluster.Processes(localcluster.RoleNode) {
		f.requireNoError(action(process.Name))
	}
}

func TestCollectLosesNothingThroughNodeCrashOutageAndRestart(t *testing.T) {
	f := newDeviceFleet(t, clustertest.Start(t, localcluster.Config{NodeCount: 3}), 5)
	f.startCollector()
	f.sendFrames(500 * time.Millisecond)
	f.requireNoError(f.cluster.Kill(localcluster.NodeName(0)))
	f.sendFrames(500 * time.Millisecond)
	f.waitUntilStored(f.connect())

	f.applyToNodes(f.cluster.Kill)
	f.sendFrames(1500 * time.Millisecond)
	for device := range f.conns { // Frames that are still in the socket at SIGTERM are not received.
		metric := fmt.Sprintf(`phasordb_collect_received_frames_total{device="fleet/%d"}`, device)
		require.Eventually(t, func() bool {
			return clustertest.GetMetric("http://"+f.metricsAddress, metric) == float64(f.frameCount)
		}, 30*time.Second, 20*time.Millisecond, metric)
	}
	f.stopCollector()
	f.startCollector()
	f.sendFrames(500 * time.Millisecond)
	f.applyToNodes(f.cluster.Restart)
	f.requireNoError(f.cluster.WaitUntilReady(t.Context()))
	f.checkValues(f.connect())
	f.stopCollector()
	if entries, err := os.ReadDir(f.deviceFile + ".spool"); err != nil || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return !slices.Contains([]string{"channels.json", "layouts.json", "stations.json"}, entry.Name())
	}) {
		t.Errorf("the spool contains %v with error %v, expected only its state files", entries, err)
	}
}

// BenchmarkCollect measures the collect process on devices with 20 streams at
// 120 Hz, for 20 s and an outage of all nodes. Run it with -benchtime 1x.
func BenchmarkCollect(b *testing.B) {
	for _, load := range []struct {
		deviceCount int
		outage      time.Duration
	}{{1, 0}, {250, 0}, {2000, 0}, {250, 2 * time.Minute}} {
		b.Run(fmt.Sprintf("devices=%d/outage=%v", load.deviceCount, load.outage), func(b *testing.B) {
			f := newDeviceFleet(b, clustertest.Start(b, localcluster.Config{RangeCount: 1024}), load.deviceCount)
			f.startCollector()
			start := time.Now()
			f.sendFrames(20 * time.Second)
			if load.outage > 0 {
				f.applyToNodes(f.cluster.Kill)
				f.sendFrames(load.outage)
				f.applyToNodes(f.cluster.Restart)
			}
			sentAt := time.Now()
			f.requireNoError(f.cluster.WaitUntilReady(b.Context()))
			connection := f.connect()
			f.waitUntilStored(connection)
			b.ReportMetric(time.Since(sentAt).Seconds(), "s-until-stored")
			f.stopCollector()
			cpuSeconds := (f.process.ProcessState.UserTime() + f.process.ProcessState.SystemTime()).Seconds()
			b.ReportMetric(cpuSeconds/sentAt.Sub(start).Seconds(), "cores")
			b.ReportMetric(float64(load.deviceCount*deviceStreamCount*f.frameCount)/sentAt.Sub(start).Seconds(), "points/s")
			b.ReportMetric(float64(f.process.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "MiB-peak-on-Linux")
			f.checkValues(connection)
		})
	}
}

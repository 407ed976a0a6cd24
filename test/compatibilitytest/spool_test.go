//go:build e2e

package compatibilitytest

import (
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

const (
	deviceRate        = 120
	spooledFrameCount = 120
)

// startCollector starts a collector of one device, and returns the device's end of their connection.
func (c *testCluster) startCollector(spoolDirectory, deviceName string, configFrame int) (*exec.Cmd, net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	deviceFile := filepath.Join(c.t.TempDir(), "devices.toml")
	settings := fmt.Appendf(nil, `[[device]]
name = %q
id_code = 1
address = "tcp://%s"
config_frame = %d
tags = { substation = "north" }
`, deviceName, listener.Addr(), configFrame)
	require.NoError(c.t, os.WriteFile(deviceFile, settings, 0o644))

	collector := exec.CommandContext(c.t.Context(), c.Binary, "collect", deviceFile,
		"--url", c.URL(), "--spool-dir", spoolDirectory, "--silence-timeout", "10m")
	collector.Stderr = c.t.Output()
	require.NoError(c.t, collector.Start())
	c.t.Cleanup(func() { _ = collector.Wait() }) // The caller has waited already, unless the test failed.

	require.NoError(c.t, listener.SetDeadline(time.Now().Add(waitTimeout)))
	device, err := listener.Accept()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { device.Close() })
	return collector, device
}

// drainSpool runs a collector until the cluster has acknowledged everything in spoolDirectory.
func (c *testCluster) drainSpool(spoolDirectory string) {
	collector, _ := c.startCollector(spoolDirectory, "idle", 2)
	isDrained := func() bool {
		return !slices.ContainsFunc([]string{"*.open", "*.segment", "*.mirror", "*.spool"}, func(pattern string) bool {
			return len(listFiles(spoolDirectory, pattern)) > 0
		})
	}
	require.Eventually(c.t, isDrained, waitTimeout, pollInterval, "the spool is not empty")
	require.NoError(c.t, collector.Process.Signal(syscall.SIGTERM))
	require.NoError(c.t, collector.Wait())
}

// fillSpool leaves synced segments of a CFG-2 device and an open segment of a CFG-3 device
// in spoolDirectory. The cluster's nodes must be down.
func (c *testCluster) fillSpool(spoolDirectory string) {
	for _, run := range []struct {
		configFrame int
		frameType   c37118.FrameType
		pattern     string
	}{{2, c37118.TypeConfig2, "*.segment"}, {3, c37118.TypeConfig3, "*.open"}} {
		collector, device := c.startCollector(spoolDirectory, fmt.Sprintf("cfg%d", run.configFrame), run.configFrame)
		_, err := device.Write(encodeDeviceFrames(run.frameType))
		require.NoError(c.t, err)
		waitForFile(c.t, spoolDirectory, run.pattern)
		time.Sleep(200 * time.Millisecond) // An open segment exists before it is complete.
		require.NoError(c.t, collector.Process.Kill())
		require.ErrorContains(c.t, collector.Wait(), "killed")
		require.NotEmpty(c.t, listFiles(spoolDirectory, run.pattern))
	}
}

// encodeDeviceFrames returns a configuration and spooledFrameCount data frames of a float and an integer station.
func encodeDeviceFrames(frameType c37118.FrameType) (encoded []byte) {
	phasors := []c37118.Phasor{{Name: "VA", Scale: c37118.Scale{Multiplier: 1000}}}
	config := &c37118.Config{TimeBase: deviceRate, DataRate: deviceRate, Stations: []c37118.Station{
		{Name: "FLOAT", IDCode: 2, Format: 15, NominalFrequency: 60, Phasors: phasors},
		{Name: "INTEGER", IDCode: 3, NominalFrequency: 50, Phasors: phasors, Digitals: [][16]string{{"BREAKER"}}},
	}}
	for _, frame := range c37118test.BuildConfigFrames(frameType, 1, config, 100) {
		encoded = frame.AppendTo(encoded)
	}
	for index := range spooledFrameCount {
		floatStation := c37118test.Pack(uint16(0), 7200+float32(index)/7, float32(math.NaN()), float32(59.98), float32(0))
		integerStation := c37118test.Pack(uint16(0), int16(index), int16(math.MinInt16), int16(-20), int16(3), uint16(1))
		frame := c37118.Frame{
			Version: 1, IDCode: 1, Seconds: 1_700_000_000, Fraction: uint32(index),
			Body: c37118test.Pack(floatStation, integerStation),
		}
		encoded = frame.AppendTo(encoded)
	}
	return encoded
}

//go:build e2e

package collectortest

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
)

const (
	deviceRate  = 120
	firstSecond = 1_700_000_000
	idCode      = 1
)

// channelNames has the streams whose values identify a frame.
var channelNames = []string{"PMU/VA.magnitude", "PMU/VA.angle", "PMU/VB.magnitude", "PMU/VB.angle", "PMU/frequency", "PMU/rocof"}

var configFrame = c37118test.BuildConfigFrames(c37118.TypeConfig2, idCode, &c37118.Config{
	TimeBase: deviceRate, DataRate: deviceRate,
	Stations: []c37118.Station{{Name: "PMU", IDCode: idCode, Format: 15, NominalFrequency: 60, Phasors: []c37118.Phasor{{Name: "VA"}, {Name: "VB"}}}},
}, 0)[0].AppendTo(nil)

// frame is one measurement. Each has its own serial, so two frames with one tick conflict.
type frame struct{ tick, serial int }

func (f frame) getTime() int64 { return firstSecond*1e9 + (int64(f.tick)*1e9+deviceRate/2)/deviceRate }

// getValue gives the last channel equal values in some repetitions.
func (f frame) getValue(channel int) float64 {
	if channel == len(channelNames)-1 {
		return float64(f.serial % 2)
	}
	return float64(f.serial) + float64(channel)/8
}

func (f frame) encode() []byte {
	body := []byte{0, 0}
	for channel := range channelNames {
		body = c37118test.Pack(body, float32(f.getValue(channel)))
	}
	return c37118.Frame{Version: 1, IDCode: idCode, Seconds: uint32(firstSecond + f.tick/deviceRate), Fraction: uint32(f.tick % deviceRate), Body: body}.AppendTo(nil)
}

// link is a device's end of the connections of one collector.
type link struct {
	listener net.Listener

	mutex sync.Mutex
	conn  net.Conn // Nil unless the collector has sent the start command.
	// unconfirmed has the frames of conn that follow the last barrier.
	unconfirmed []frame
}

func openLink(t *testing.T) *link {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	l := &link{listener: listener}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go l.answerCommands(conn)
		}
	}()
	return l
}

func (l *link) answerCommands(conn net.Conn) {
	defer conn.Close()
	var splitter c37118.Splitter
	buffer := make([]byte, 1024)
	for size, err := conn.Read(buffer); err == nil; size, err = conn.Read(buffer) {
		splitter.Push(buffer[:size], func(command c37118.Frame) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			switch c37118.Command(binary.BigEndian.Uint16(command.Body)) {
			case c37118.CommandSendConfig2:
				_, _ = conn.Write(configFrame) // The next read fails too.
			case c37118.CommandStart:
				if l.conn != conn {
					l.conn, l.unconfirmed = conn, nil
				}
			}
		})
	}
}

func (l *link) sendFrame(sent frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn != nil {
		_, _ = l.conn.Write(sent.encode()) // No barrier is confirmed after a failure.
		l.unconfirmed = append(l.unconfirmed, sent)
	}
}

// sendBarrier sends a frame with a foreign IDCODE, which the collector counts after it has received the returned frames.
func (l *link) sendBarrier() (preceding []frame, isSent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conn == nil {
		return nil, false
	}
	_, err := l.conn.Write(c37118.Frame{Version: 1, IDCode: idCode + 1}.AppendTo(nil))
	preceding, l.unconfirmed = l.unconfirmed, nil
	return preceding, err == nil
}

func (l *link) forgetConnection() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conn, l.unconfirmed = nil, nil
}

// device has a faulty clock and network, and a link to each collector.
type device struct {
	name  string
	links []*link
	// frames has all measurements by serial.
	frames []frame
}

// run makes frameCount measurements at deviceRate.
func (d *device) run(random *rand.Rand, frameCount int) {
	start, tick := time.Now(), 1000*deviceRate
	// Until its element of gapEnds, a link loses frames. Until its element of backlogEnds, it delays them.
	gapEnds, backlogEnds, backlogs := make([]int, len(d.links)), make([]int, len(d.links)), make([][]frame, len(d.links))
	occursEvery := func(seconds int) bool { return random.IntN(seconds*deviceRate) == 0 }
	for serial := range frameCount {
		time.Sleep(time.Until(start.Add(time.Duration(serial) * time.Second / deviceRate)))
		step := 1 + random.IntN([]int{10, deviceRate, 8 * deviceRate}[random.IntN(3)])
		switch tick++; {
		case occursEvery(4):
			tick -= step
		case occursEvery(10):
			tick += step
		}
		next := frame{tick, serial}
		if occursEvery(10) { // One timestamp is wrong.
			next.tick += step
		}
		d.frames = append(d.frames, next)
		sent := []frame{next}
		if occursEvery(2) { // The network or a concentrator repeats frames.
			sent = d.frames[max(0, serial-random.IntN(20)):]
		}
		for index, l := range d.links {
			if occursEvery(8) {
				gapEnds[index] = serial + random.IntN(3*deviceRate)
			} else if occursEvery(8) {
				backlogEnds[index] = serial + random.IntN(3*deviceRate)
			}
			if serial >= gapEnds[index] {
				backlogs[index] = append(backlogs[index], sent...)
			}
			for ; len(backlogs[index]) > 0 && serial >= backlogEnds[index]; backlogs[index] = backlogs[index][1:] {
				l.sendFrame(backlogs[index][0])
			}
		}
	}
}

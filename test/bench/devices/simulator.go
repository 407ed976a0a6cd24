package devices

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	commandFrameBytes = 18
	devicesPerSender  = 256
)

// delivery is the frames [start, end) that one connection has carried to a process.
type delivery struct {
	process    *collectorProcess
	start, end int64
}

// device is the connections of one simulated device.
type device struct {
	mutex      sync.Mutex
	streaming  map[net.Conn]*delivery
	deliveries []*delivery
}

// simulator is the devices. A connection belongs to the device that its commands name.
type simulator struct {
	*signal
	devices []device
}

// serve accepts the connections of one collector until listener is closed.
func (s *simulator) serve(listener net.Listener, getProcess func() *collectorProcess) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go s.serveCommands(connection, getProcess())
	}
}

func (s *simulator) serveCommands(connection net.Conn, process *collectorProcess) {
	defer connection.Close()
	var splitter c37118.Splitter
	command := make([]byte, commandFrameBytes)
	for {
		if _, err := io.ReadFull(connection, command); err != nil {
			return
		}
		splitter.Push(command, func(frame c37118.Frame) {
			if index := int(frame.IDCode) - 1; index >= 0 && index < len(s.devices) {
				s.executeCommand(index, c37118.Command(binary.BigEndian.Uint16(frame.Body)), connection, process)
			}
		})
	}
}

func (s *simulator) executeCommand(index int, command c37118.Command, connection net.Conn, process *collectorProcess) {
	device := &s.devices[index]
	device.mutex.Lock()
	defer device.mutex.Unlock()
	switch command {
	case c37118.CommandStart:
		if device.streaming == nil {
			device.streaming = map[net.Conn]*delivery{}
		}
		if device.streaming[connection] == nil {
			device.streaming[connection] = &delivery{process: process}
			device.deliveries = append(device.deliveries, device.streaming[connection])
		}
	case c37118.CommandStop:
		delete(device.streaming, connection)
	case c37118.CommandSendConfig2:
		body := c37118test.EncodeConfig(c37118.TypeConfig2, s.getConfig(index))
		if _, err := connection.Write(c37118.EncodeConfigFrames(c37118.TypeConfig2, getIDCode(index), body)); err != nil {
			delete(device.streaming, connection)
		}
	}
}

// countStreamingDevices returns the number of devices that send to process.
func (s *simulator) countStreamingDevices(process *collectorProcess) (count int) {
	for index := range s.devices {
		device := &s.devices[index]
		device.mutex.Lock()
		for _, current := range device.streaming {
			if current.process == process {
				count++
				break
			}
		}
		device.mutex.Unlock()
	}
	return count
}

// sendFrames sends each frame when it is due, until ctx ends. It returns the longest delay of a frame.
func (s *simulator) sendFrames(ctx context.Context) time.Duration {
	senderCount := (len(s.devices) + devicesPerSender - 1) / devicesPerSender
	lags := make([]time.Duration, senderCount)
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			var body, encoded []byte
			for frameIndex := int64(0); task.System.Sleep(ctx, time.Until(s.getTime(frameIndex))); frameIndex++ {
				for index := sender; index < len(s.devices); index += senderCount {
					frame := s.buildFrame(index, frameIndex, body[:0])
					body, encoded = frame.Body, frame.AppendTo(encoded[:0])
					s.devices[index].send(frameIndex, encoded)
				}
				lags[sender] = max(lags[sender], time.Since(s.getTime(frameIndex)))
			}
		})
	}
	senders.Wait()
	return slices.Max(lags)
}

// buildFrame appends the frame's body to body.
func (s *simulator) buildFrame(device int, frameIndex int64, body []byte) c37118.Frame {
	values := s.getValues(device, frameIndex)
	body = binary.BigEndian.AppendUint16(body, uint16(values[1]))
	for _, value := range values[indexChannel:] {
		body = binary.BigEndian.AppendUint32(body, math.Float32bits(value))
	}
	count := s.start.Unix()*s.RateHz + s.getClockIndex(device, frameIndex)
	return c37118.Frame{
		Type: c37118.TypeData, Version: 1, IDCode: getIDCode(device), TimeQuality: byte(values[0]),
		Seconds: uint32(count / s.RateHz), Fraction: uint32(count % s.RateHz * ticksPerFrame), Body: body,
	}
}

func (d *device) send(frameIndex int64, frame []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for connection, current := range d.streaming {
		if _, err := connection.Write(frame); err != nil {
			delete(d.streaming, connection)
			continue
		}
		if current.end == 0 {
			current.start = frameIndex
		}
		current.end = frameIndex + 1
	}
}

func (d *device) getLastSentIndex() (index int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, current := range d.deliveries {
		index = max(index, current.end-1)
	}
	return index
}

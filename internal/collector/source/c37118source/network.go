package c37118source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

var reconnectBackoff = retry.Backoff{Initial: 50 * time.Millisecond, Max: 2 * time.Second}

const (
	// udpBufferBytes is requested from the kernel, to absorb pauses of this process.
	udpBufferBytes = 8 << 20
	// A socket counts as drained after drainFailureCount reads that failed, as by waiting for drainReadTimeout.
	// One is too few, because a deadline can pass before its read starts. maxDrainDuration ends a continuous flow.
	drainFailureCount = 3
	drainReadTimeout  = time.Millisecond
	maxDrainDuration  = time.Second
)

// listener is a local UDP socket that one or more devices send to.
type listener struct {
	conn   *net.UDPConn
	reader sync.WaitGroup

	// mutex is held while a receiver processes a datagram.
	mutex     sync.Mutex
	receivers map[uint16]*Receiver
	// first receives the datagrams with an unknown IDCODE, and reports them. It is nil without receivers.
	first *Receiver
}

func openListener(device Device) (*listener, error) {
	conn, err := net.ListenPacket("udp", device.Listen)
	if err != nil {
		return nil, fmt.Errorf("device %q: %w", device.Name, err)
	}
	l := &listener{conn: conn.(*net.UDPConn), receivers: map[uint16]*Receiver{}}
	_ = l.conn.SetReadBuffer(udpBufferBytes) // The default size also works.
	return l, nil
}

func (l *listener) addReceiver(r *Receiver) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.receivers[r.device.IDCode], l.first = r, cmp.Or(l.first, r)
}

func (l *listener) removeReceiver(r *Receiver) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if delete(l.receivers, r.device.IDCode); l.first == r {
		l.first = nil
		for _, l.first = range l.receivers {
			break
		}
	}
}

// close first reads what the socket holds.
func (l *listener) close() {
	interruptReader(l.conn)
	l.reader.Wait()
	l.conn.Close()
}

// interruptReader makes the reader of conn drain it and return.
func interruptReader(conn net.Conn) {
	_ = conn.SetReadDeadline(time.Now()) // It fails only if conn is closed, which also ends the reader.
}

// drainSocket calls read until the kernel has no more data for conn, which closing it would discard.
func drainSocket(conn net.Conn, read func() (int, error)) {
	deadline := time.Now().Add(maxDrainDuration)
	for failureCount := 0; failureCount < drainFailureCount && time.Now().Before(deadline); {
		_ = conn.SetReadDeadline(time.Now().Add(drainReadTimeout)) // The read reports a closed connection.
		if _, err := read(); err != nil {
			failureCount++
		}
	}
}

// receiveDatagrams runs until interruptReader.
func (l *listener) receiveDatagrams() {
	var splitter c37118.Splitter
	buffer := make([]byte, c37118.MaxFrameBytes)
	read := func() (int, error) {
		size, err := l.conn.Read(buffer)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if r := cmp.Or(l.receivers[c37118.PeekIDCode(buffer[:size])], l.first); r != nil {
			r.receiveBytes(&splitter, buffer[:size], time.Now())
			if r.counters.Add(source.CorruptBytes, splitter.Reset()); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
				r.recordFailure(err)
			}
		}
		return size, err
	}
	for {
		if _, err := read(); errors.Is(err, os.ErrDeadlineExceeded) {
			drainSocket(l.conn, read)
			return
		} else if err != nil {
			time.Sleep(reconnectBackoff.Initial)
		}
	}
}

// runSessions keeps one device streaming until ctx ends. The caller has started the first session.
func (g *Group) runSessions(ctx context.Context, m *member) {
	r := m.Receiver
	for failureCount := 1; ; failureCount++ {
		previousArrival := r.getLastArrival()
		err := g.runSession(ctx, r, m.listener)
		if ctx.Err() != nil {
			return
		}
		r.recordFailure(err)
		if r.getLastArrival().After(previousArrival) {
			failureCount = 1
		}
		if !reconnectBackoff.Wait(ctx, task.System, failureCount) {
			return
		}
		r.startSession(time.Now())
	}
}

// runSession connects to a device and sends it commands, until the connection
// fails, the device is silent or ctx ends.
func (g *Group) runSession(ctx context.Context, r *Receiver, l *listener) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	network, address := r.device.splitAddress()
	var sendFrame func([]byte) (int, error)
	switch {
	case network == "":
		sendFrame = io.Discard.Write
	case network == "udp" && l != nil:
		remote, err := net.ResolveUDPAddr(network, address)
		if err != nil {
			return err
		}
		sendFrame = func(frame []byte) (int, error) { return l.conn.WriteToUDP(frame, remote) }
	default:
		dialCtx, cancelDial := context.WithTimeout(ctx, g.options.SilenceTimeout)
		conn, err := g.options.Dial(dialCtx, network, address)
		cancelDial()
		if err != nil {
			return err
		}
		sendFrame = func(frame []byte) (int, error) {
			_ = conn.SetWriteDeadline(time.Now().Add(g.options.SilenceTimeout)) // Write reports a closed connection.
			return conn.Write(frame)
		}
		isFinished := make(chan struct{})
		go func() {
			defer close(isFinished)
			cancel(readConnection(conn, r))
		}()
		defer func() {
			interruptReader(conn)
			<-isFinished
			conn.Close()
		}()
	}
	return g.sendCommands(ctx, r, sendFrame)
}

func (g *Group) sendCommands(ctx context.Context, r *Receiver, sendFrame func([]byte) (int, error)) error {
	checkInterval := min(commandInterval, g.options.SilenceTimeout) / 2
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		for _, command := range r.selectCommands(time.Now()) {
			_, err := sendFrame(c37118.EncodeCommand(command, r.device.IDCode, uint32(time.Now().Unix())))
			if err != nil {
				return err
			}
		}
		// After a pause of this process, the frames are still in the socket. The second check follows their reading.
		if now := time.Now(); r.checkSilence(now, g.options.SilenceTimeout) != nil && task.System.Sleep(ctx, checkInterval) {
			if err := r.checkSilence(now, g.options.SilenceTimeout); err != nil {
				return err
			}
		}
		if err := r.checkHeldFrames(time.Now()); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			// No stop command is sent, because a concentrator can apply it to all its receivers.
			return context.Cause(ctx)
		case <-ticker.C:
		case <-r.hasCommand:
		}
	}
}

// readConnection passes the data of conn to r, and returns the error that ends it.
func readConnection(conn net.Conn, r *Receiver) error {
	var splitter c37118.Splitter
	buffer, previousArrival := make([]byte, ReadBufferBytes), r.getLastArrival()
	udpConn, isUDP := conn.(*net.UDPConn)
	if isUDP {
		buffer = make([]byte, c37118.MaxFrameBytes)
		_ = udpConn.SetReadBuffer(udpBufferBytes) // The default size also works.
	}
	read := func() (int, error) {
		size, err := conn.Read(buffer)
		if r.receiveBytes(&splitter, buffer[:size], time.Now()); isUDP {
			r.counters.Add(source.CorruptBytes, splitter.Reset())
		}
		return size, err
	}
	var err error
	// Until the first data frame, each answer to a command is read at once.
	for err == nil && r.getLastArrival().Equal(previousArrival) {
		_, err = read()
	}
	if raw := suppressWakeUps(conn); raw != nil && err == nil {
		err = (&polledSocket{conn: raw, receiver: r, splitter: &splitter}).run(buffer)
	}
	for err == nil {
		_, err = read()
	}
	drainSocket(conn, read)
	if r.counters.Add(source.CorruptBytes, splitter.Reset()); errors.Is(err, io.EOF) {
		return errors.New("the device closed the connection")
	}
	return err
}

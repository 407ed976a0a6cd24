package publisher

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	maxReceiverCount = 64
	// A connection is closed when it has no first command for connectionTimeout.
	connectionTimeout = 30 * time.Second
)

var configTypes = map[c37118.Command]c37118.FrameType{
	c37118.CommandSendConfig1: c37118.TypeConfig1, c37118.CommandSendConfig2: c37118.TypeConfig2, c37118.CommandSendConfig3: c37118.TypeConfig3,
}

// frameSource is the data frames of one output.
type frameSource interface {
	// sendFrames runs from a start command until ctx ends, or until it returns the reason to close the connection.
	sendFrames(ctx context.Context, to *receiver) error
}

// endpoint is an output that is being served.
type endpoint struct {
	output *Output
	layout *layout
	source frameSource
}

// serveReceivers serves endpoints, which share listener, until ctx ends.
func serveReceivers(ctx context.Context, listener net.Listener, endpoints []*endpoint, logger *slog.Logger) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group sync.WaitGroup
	defer group.Wait()
	slots, failureLog := semaphore.NewWeighted(maxReceiverCount), rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			if task.System.Sleep(ctx, retryDelay) {
				logger.Error("cannot accept a connection", "error", err)
			}
			continue
		}
		peer, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // No output allows an invalid address.
		r := &receiver{conn: conn, logger: logger.With("receiver", peer.String()), transmissions: map[*endpoint]func(){}}
		r.endpoints = slices.DeleteFunc(slices.Clone(endpoints), func(e *endpoint) bool { return !e.output.allowsReceiver(peer.Addr().WithZone("")) })
		if len(r.endpoints) == 0 || !slots.TryAcquire(1) {
			failureLog.Do(func() {
				r.logger.Warn("refused a receiver", "is_allowed", len(r.endpoints) > 0, "receiver_limit", maxReceiverCount)
			})
			conn.Close()
			continue
		}
		group.Go(func() {
			defer slots.Release(1)
			r.serveCommands(ctx)
		})
	}
}

// receiver is one connection.
type receiver struct {
	conn   net.Conn
	logger *slog.Logger
	// endpoints has the outputs that allow the receiver's address.
	endpoints  []*endpoint
	disconnect context.CancelCauseFunc
	// transmissions has the function that stops the data frames of each started output, and waits for their end.
	transmissions map[*endpoint]func()
}

// writeFrames is safe for concurrent use, because a connection completes one write before the next.
// It has no deadline: a replay waits for any receiver that TCP still reaches, and a live output limits the backlog.
func (r *receiver) writeFrames(frames []byte) error {
	_, err := r.conn.Write(frames)
	return err
}

func (r *receiver) serveCommands(ctx context.Context) {
	ctx, r.disconnect = context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { r.conn.Close() })
	_ = r.conn.SetReadDeadline(time.Now().Add(connectionTimeout)) // Read reports a closed connection.
	var splitter c37118.Splitter
	buffer := make([]byte, 1024)
	for ctx.Err() == nil {
		size, err := r.conn.Read(buffer)
		discardedBytes := splitter.Push(buffer[:size], func(frame c37118.Frame) {
			if err == nil {
				err = r.executeCommand(ctx, frame)
			}
		})
		if err == nil && discardedBytes > 0 {
			err = errors.New("the receiver has sent bytes that are no C37.118 frame")
		}
		if err != nil {
			r.disconnect(err)
		}
	}
	for _, stop := range r.transmissions {
		stop()
	}
	r.logger.Info("a connection has ended", "reason", context.Cause(ctx))
}

// executeCommand ignores unknown commands, as the standard requires.
func (r *receiver) executeCommand(ctx context.Context, frame c37118.Frame) error {
	index := slices.IndexFunc(r.endpoints, func(e *endpoint) bool { return e.output.IDCode == frame.IDCode })
	if index < 0 {
		return fmt.Errorf("no output that allows the receiver has id_code=%d", frame.IDCode)
	}
	if frame.Type != c37118.TypeCommand || len(frame.Body) < 2 {
		return nil
	}
	_ = r.conn.SetReadDeadline(time.Time{})
	target, command := r.endpoints[index], c37118.Command(binary.BigEndian.Uint16(frame.Body))
	reply := c37118.Frame{Version: 1, IDCode: frame.IDCode, Seconds: uint32(time.Now().Unix())}
	configType, isConfigRequest := configTypes[command]
	switch stop := r.transmissions[target]; {
	case command == c37118.CommandStart && stop == nil:
		r.startTransmission(ctx, target)
	case command == c37118.CommandStop && stop != nil:
		stop()
		delete(r.transmissions, target)
	case command == c37118.CommandSendHeader:
		reply.Type, reply.Body = c37118.TypeHeader, fmt.Appendf(nil, "PhasorDB output with %d stations", len(target.layout.stations))
		return r.writeFrames(reply.AppendTo(nil))
	case isConfigRequest:
		if reply.Type, reply.Body = configType, target.layout.configBodies[configType]; reply.Body == nil {
			r.logger.Warn("a request has no answer, because the configuration fits only CFG-3", "id_code", frame.IDCode)
			return nil
		}
		return r.writeFrames(reply.EncodeAsPortableConfig())
	}
	return nil
}

func (r *receiver) startTransmission(ctx context.Context, target *endpoint) {
	r.logger.Info("a receiver has started the data frames", "id_code", target.output.IDCode)
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		receivers := receiverGauge.WithLabelValues(fmt.Sprint(target.output.IDCode))
		receivers.Inc()
		defer receivers.Dec()
		if err := target.source.sendFrames(ctx, r); ctx.Err() == nil {
			r.disconnect(err)
		}
	})
	r.transmissions[target] = func() {
		cancel()
		group.Wait()
	}
}

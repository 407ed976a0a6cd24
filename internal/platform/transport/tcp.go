package transport

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"
)

// TCP repeats a lost SYN only after 1 s, so a dial starts another attempt after dialHedgeDelay, which then doubles.
const dialHedgeDelay = 40 * time.Millisecond

// In a process that lacks CPU time, every dial is late, and further attempts would add to that.
const maxDialHedgesPerSecond = 200

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

var dialDefault = hedgeDials((&net.Dialer{Control: shortenRetransmissions}).DialContext)

// DialTCP connects to a server, with fast retransmissions where the system has them.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return dialDefault(ctx, "tcp", address)
}

// hedgeDials returns a function that has the first result of several calls of dial, within dialTimeout.
func hedgeDials(dial dialFunc) dialFunc {
	type result struct {
		conn net.Conn
		err  error
	}
	hedgeLimiter := rate.NewLimiter(maxDialHedgesPerSecond, maxDialHedgesPerSecond)
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		results, hasReturned := make(chan result), make(chan struct{})
		defer close(hasReturned)
		runAttempt := func() {
			conn, err := dial(ctx, network, address)
			select {
			case results <- result{conn, err}:
			case <-hasReturned:
				if err == nil {
					_ = conn.Close()
				}
			}
		}
		for delay := dialHedgeDelay; ; delay *= 2 {
			if delay == dialHedgeDelay || hedgeLimiter.Allow() {
				go runAttempt()
			}
			select {
			case first := <-results:
				return first.conn, first.err
			case <-time.After(delay):
			}
		}
	}
}

// ListenTCP returns a listener whose connections have the options of DialTCP.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: shortenRetransmissions}
	config.SetMultipathTCP(false) // A multipath socket refuses the options.
	return config.Listen(ctx, "tcp", address)
}

// tuneConnection gives an open connection the options of DialTCP, if it is TCP.
func tuneConnection(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = shortenRetransmissions("", "", raw)
	}
}

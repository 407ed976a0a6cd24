package transport

import (
	"context"
	"net"
)

// DialTCP connects to a server, with fast retransmissions where the system has them.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: shortenRetransmissions}
	return dialer.DialContext(ctx, "tcp", address)
}

func dialWithTimeout(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return DialTCP(ctx, address)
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

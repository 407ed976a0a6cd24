//go:build unix

package transport

import (
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

// serverVariable names the protocol for which the test binary acts as a server.
const serverVariable = "PHASORDB_BENCHMARK_SERVER"

// recordStream is one end of a connection.
type recordStream struct {
	send    func(*pb.Record)
	receive func(*pb.Record) error
}

type streamProtocol struct {
	serve func(net.Listener) error
	dial  func(ctx context.Context, address string) (recordStream, error)
}

var streamProtocols = map[string]streamProtocol{
	"framed": {serve: serveFramed, dial: dialFramed},
	"grpc":   {serve: serveGRPC, dial: dialGRPC},
}

type trafficPattern struct {
	name            string
	connectionCount int
	bodyBytes       int
	maxInFlight     int
	interval        time.Duration // Zero selects a closed loop.
}

var trafficPatterns = []trafficPattern{
	{name: "paced-4", connectionCount: 4, bodyBytes: 350, maxInFlight: 1000, interval: time.Millisecond},
	{name: "paced-64", connectionCount: 64, bodyBytes: 350, maxInFlight: 1000, interval: time.Millisecond},
	{name: "closed-loop", connectionCount: 16, bodyBytes: 16 << 10, maxInFlight: 8},
}

func TestMain(m *testing.M) {
	if name := os.Getenv(serverVariable); name != "" {
		listener, err := net.FileListener(os.NewFile(3, "listener"))
		if err != nil {
			log.Fatal(err)
		}
		go func() { log.Fatal(streamProtocols[name].serve(listener)) }()
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	m.Run()
}

func wrapConn(conn *Conn) recordStream {
	return recordStream{
		send:    func(record *pb.Record) { conn.Send(record) },
		receive: func(record *pb.Record) error { return conn.Receive(record) },
	}
}

func serveFramed(listener net.Listener) error {
	return Serve(context.Background(), listener, FramedHandler(func(_ context.Context, conn *Conn) { acknowledgeRecords(wrapConn(conn)) }))
}

func dialFramed(ctx context.Context, address string) (recordStream, error) {
	conn, err := NewDialer(nil, "").DialFramed(ctx, address, AppendPath)
	return wrapConn(conn), err
}

func acknowledgeRecords(stream recordStream) {
	for {
		var record pb.Record
		if stream.receive(&record) != nil {
			return
		}
		stream.send(&pb.Record{Sequence: record.Sequence})
	}
}

// startServer starts a server process. stop ends it and returns its CPU time.
func startServer(b *testing.B, protocol string) (address string, stop func() time.Duration) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		b.Fatal(err)
	}
	defer file.Close()
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = append(os.Environ(), serverVariable+"="+protocol)
	command.ExtraFiles, command.Stderr = []*os.File{file}, os.Stderr
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		b.Fatal(err)
	}
	return listener.Addr().String(), func() time.Duration {
		_ = input.Close()
		if err := command.Wait(); err != nil {
			b.Fatal(err)
		}
		return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// exchangeRecords sends recordCount records and returns their round-trip times.
func exchangeRecords(b *testing.B, stream recordStream, pattern trafficPattern, recordCount int) (latencies []time.Duration) {
	sendTimes := make(chan time.Time, pattern.maxInFlight-1) // The receiver holds one more.
	go func() {
		defer close(sendTimes)
		body := make([]byte, pattern.bodyBytes)
		dueAt := time.Now().Add(rand.N(pattern.interval + 1))
		for sequence := range uint64(recordCount) {
			dueAt = dueAt.Add(pattern.interval)
			time.Sleep(time.Until(dueAt))
			sendTimes <- time.Now()
			stream.send(&pb.Record{Sequence: sequence, Body: body})
		}
	}()
	for sentAt := range sendTimes {
		var actual pb.Record
		if err := stream.receive(&actual); err != nil || actual.Sequence != uint64(len(latencies)) {
			b.Errorf("sequence=%d err=%v, expected sequence=%d", actual.Sequence, err, len(latencies))
			break
		}
		latencies = append(latencies, time.Since(sentAt))
	}
	return latencies
}

func benchmarkStreams(b *testing.B, protocol string, pattern trafficPattern) {
	address, stopServer := startServer(b, protocol)
	streams := make([]recordStream, pattern.connectionCount)
	for index := range streams {
		var err error
		if streams[index], err = streamProtocols[protocol].dial(b.Context(), address); err != nil {
			b.Fatal(err)
		}
	}
	latenciesByStream := make([][]time.Duration, len(streams))
	var group sync.WaitGroup
	b.ResetTimer()
	initialCPUTime := getCPUTime()
	for index, stream := range streams {
		group.Go(func() { latenciesByStream[index] = exchangeRecords(b, stream, pattern, b.N) })
	}
	group.Wait()
	b.StopTimer()
	clientCPUTime, serverCPUTime := getCPUTime()-initialCPUTime, stopServer()
	if b.Failed() {
		return
	}
	latencies := slices.Concat(latenciesByStream...)
	slices.Sort(latencies)
	requestCount := float64(len(latencies))
	b.ReportMetric(requestCount/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(float64(clientCPUTime.Microseconds())/requestCount, "client-cpu-us/request")
	b.ReportMetric(float64(serverCPUTime.Microseconds())/requestCount, "server-cpu-us/request")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
}

// BenchmarkStreams sends records to another process, which acknowledges each.
// One iteration is one request on every connection.
func BenchmarkStreams(b *testing.B) {
	for _, pattern := range trafficPatterns {
		for _, protocol := range []string{"framed", "grpc"} {
			b.Run(pattern.name+"/"+protocol, func(b *testing.B) { benchmarkStreams(b, protocol, pattern) })
		}
	}
}

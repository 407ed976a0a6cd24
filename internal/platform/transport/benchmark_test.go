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

// serverVariable makes the test binary act as a server.
const serverVariable = "PHASORDB_BENCHMARK_SERVER"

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
	if os.Getenv(serverVariable) != "" {
		listener, err := net.FileListener(os.NewFile(3, "listener"))
		if err != nil {
			log.Fatal(err)
		}
		go func() { log.Fatal(Serve(context.Background(), listener, FramedHandler(acknowledgeRecords))) }()
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	m.Run()
}

func acknowledgeRecords(_ context.Context, stream *Conn) {
	for {
		var record pb.Record
		if stream.Receive(&record) != nil {
			return
		}
		stream.Send(&pb.Record{Sequence: record.Sequence})
	}
}

// startServer starts a server process. stop ends it and returns its CPU time.
func startServer(b *testing.B) (address string, stop func() time.Duration) {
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
	command.Env = append(os.Environ(), serverVariable+"=1")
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
func exchangeRecords(b *testing.B, stream *Conn, pattern trafficPattern, recordCount int) (latencies []time.Duration) {
	sendTimes := make(chan time.Time, pattern.maxInFlight-1) // The receiver holds one more.
	go func() {
		defer close(sendTimes)
		body := make([]byte, pattern.bodyBytes)
		dueAt := time.Now().Add(rand.N(pattern.interval + 1))
		for sequence := range uint64(recordCount) {
			dueAt = dueAt.Add(pattern.interval)
			time.Sleep(time.Until(dueAt))
			sendTimes <- time.Now()
			stream.Send(&pb.Record{Sequence: sequence, Body: body})
		}
	}()
	for sentAt := range sendTimes {
		var actual pb.Record
		if err := stream.Receive(&actual); err != nil || actual.Sequence != uint64(len(latencies)) {
			b.Errorf("sequence=%d err=%v, expected sequence=%d", actual.Sequence, err, len(latencies))
			break
		}
		latencies = append(latencies, time.Since(sentAt))
	}
	return latencies
}

func benchmarkStreams(b *testing.B, pattern trafficPattern) {
	address, stopServer := startServer(b)
	streams := make([]*Conn, pattern.connectionCount)
	for index := range streams {
		var err error
		if streams[index], err = NewDialer(nil, "").DialFramed(b.Context(), address, AppendPath); err != nil {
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
		b.Run(pattern.name, func(b *testing.B) { benchmarkStreams(b, pattern) })
	}
}

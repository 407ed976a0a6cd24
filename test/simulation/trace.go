package simulation

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
)

// loggerMutex guards slog's default logger, to which the components write. A run with a trace holds it exclusively.
var loggerMutex sync.RWMutex

// Log adds a line to the trace.
func (c *Cluster) Log(format string, arguments ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%10.6f %s\n", c.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// redirectLogs sends the servers' logs to the trace, if there is one.
func (c *Cluster) redirectLogs() (restore func()) {
	if c.trace == nil {
		loggerMutex.RLock()
		return loggerMutex.RUnlock
	}
	loggerMutex.Lock()
	previous := slog.Default()
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime}
	slog.SetDefault(slog.New(slog.NewTextHandler(logWriter{c}, options)))
	return func() {
		slog.SetDefault(previous)
		loggerMutex.Unlock()
	}
}

func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}

// logWriter prefixes each record with the virtual time and the running process.
type logWriter struct{ cluster *Cluster }

func (w logWriter) Write(record []byte) (int, error) {
	if process := w.cluster.loop.GetRunningProcess(); process != nil && !process.IsDead() {
		w.cluster.Log("%s: %s", process.Name, bytes.TrimSpace(record))
	}
	return len(record), nil
}

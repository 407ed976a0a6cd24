package etcdmember

import (
	"go.etcd.io/etcd/client/pkg/v3/logutil"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// listenerClosedMessage is etcd's error for each listener that ends, also in a clean
// stop. In any other case, Start's caller receives the same error from embed.Etcd.Err.
const listenerClosedMessage = "setting up serving from embedded etcd failed."

// newLogger returns a logger of etcd's errors, with a stack trace only for a panic or a fatal error.
func newLogger() (*zap.Logger, error) {
	config := logutil.DefaultZapLoggerConfig
	config.Level = zap.NewAtomicLevelAt(zap.ErrorLevel)
	return config.Build(zap.AddStacktrace(zap.DPanicLevel), zap.WrapCore(func(core zapcore.Core) zapcore.Core { return filteredCore{core} }))
}

// filteredCore drops the entries with listenerClosedMessage.
type filteredCore struct{ zapcore.Core }

func (core filteredCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == listenerClosedMessage {
		return checked
	}
	return core.Core.Check(entry, checked)
}

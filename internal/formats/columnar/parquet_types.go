package columnar

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"time"

	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const (
	secondsPerDay = 86400
	// unixEpochJulianDay is the day 1970-01-01 of an INT96 timestamp.
	unixEpochJulianDay = 2440588
	// maxDecimalScale is the precision of a decimal of 256 bits.
	maxDecimalScale = 76
	maxDecimalBits  = 256
)

// parquetConverter appends a value that is not null.
type parquetConverter func(*Vector, parquet.Value) error

func convertWith[T any](appendCell func(*Vector, T), getCell func(parquet.Value) T) parquetConverter {
	return func(vector *Vector, value parquet.Value) error {
		appendCell(vector, getCell(value))
		return nil
	}
}

func selectParquetConverter(column *parquet.Column) (Kind, parquetConverter) {
	if !column.Leaf() || column.Repeated() {
		return Unsupported, nil
	}
	physicalType, annotation := column.Type().Kind(), column.Type().LogicalType()
	if annotation == nil {
		return selectPhysicalConverter(physicalType)
	}
	switch logicalType := annotation.Value.(type) {
	case *format.TimestampType:
		kind, unit := WallClock, convertTimeUnit(logicalType.Unit)
		if logicalType.IsAdjustedToUTC {
			kind = Instant
		}
		return kind, func(vector *Vector, value parquet.Value) error { return vector.appendTime(value.Int64(), unit) }
	case *format.DateType:
		return Text, convertWith((*Vector).appendText, func(value parquet.Value) string {
			return time.Unix(getInteger(value)*secondsPerDay, 0).UTC().Format(time.DateOnly)
		})
	case *format.TimeType:
		return Text, convertWith((*Vector).appendText, func(value parquet.Value) string {
			return time.Unix(0, getInteger(value)*int64(convertTimeUnit(logicalType.Unit))).UTC().Format("15:04:05.000000000")
		})
	case *format.DecimalType:
		if logicalType.Scale < 0 || logicalType.Scale > maxDecimalScale {
			return Unsupported, nil
		}
		divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(logicalType.Scale)), nil)
		return Decimal, func(vector *Vector, value parquet.Value) error {
			unscaled := getUnscaledDecimal(value)
			if unscaled.BitLen() > maxDecimalBits {
				return fmt.Errorf("a decimal has %d bits, the limit is %d", unscaled.BitLen(), maxDecimalBits)
			}
			return vector.appendDecimal(new(big.Rat).SetFrac(unscaled, divisor).FloatString(int(logicalType.Scale)))
		}
	case *format.UUIDType:
		return Text, convertWith((*Vector).appendText, func(value parquet.Value) string {
			return uuid.UUID(value.ByteArray()).String()
		})
	case *format.IntType:
		if !logicalType.IsSigned && physicalType == parquet.Int64 {
			return Unsigned, convertWith((*Vector).appendWord, parquet.Value.Uint64)
		} else if !logicalType.IsSigned {
			return Unsigned, convertWith((*Vector).appendWord, func(value parquet.Value) uint64 { return uint64(value.Uint32()) })
		}
	case *format.NullType:
		return Unsupported, nil
	}
	return selectPhysicalConverter(physicalType)
}

func selectPhysicalConverter(physicalType parquet.Kind) (Kind, parquetConverter) {
	switch physicalType {
	case parquet.Boolean:
		return Boolean, convertWith((*Vector).appendBoolean, parquet.Value.Boolean)
	case parquet.Double:
		return Float, convertWith((*Vector).appendFloat, parquet.Value.Double)
	case parquet.Float:
		return Float, convertWith((*Vector).appendFloat, func(value parquet.Value) float64 { return float64(value.Float()) })
	case parquet.Int32, parquet.Int64:
		return Integer, convertWith((*Vector).appendWord, func(value parquet.Value) uint64 { return uint64(getInteger(value)) })
	case parquet.Int96:
		return WallClock, appendInt96Time // The type states no zone.
	case parquet.ByteArray:
		return Text, convertWith((*Vector).appendText, func(value parquet.Value) string { return string(value.ByteArray()) })
	default:
		return Unsupported, nil
	}
}

func getInteger(value parquet.Value) int64 {
	if value.Kind() == parquet.Int32 {
		return int64(value.Int32())
	}
	return value.Int64()
}

// getUnscaledDecimal reads an integer, or big-endian bytes in two's complement.
func getUnscaledDecimal(value parquet.Value) *big.Int {
	if value.Kind() == parquet.Int32 || value.Kind() == parquet.Int64 {
		return big.NewInt(getInteger(value))
	}
	number, bitCount := new(big.Int).SetBytes(value.ByteArray()), 8*len(value.ByteArray())
	if bitCount > 0 && number.BitLen() == bitCount {
		number.Sub(number, new(big.Int).Lsh(big.NewInt(1), uint(bitCount)))
	}
	return number
}

// appendInt96Time reads the timestamp of Spark and Hive: the nanoseconds of the day, and then the Julian day.
func appendInt96Time(vector *Vector, value parquet.Value) error {
	data := value.ByteArray()
	day := int64(binary.LittleEndian.Uint32(data[8:])) - unixEpochJulianDay
	if err := vector.appendTime(day, secondsPerDay*time.Second); err != nil {
		return err
	}
	vector.words[len(vector.words)-1] += binary.LittleEndian.Uint64(data)
	return nil
}

func convertTimeUnit(unit format.TimeUnit) time.Duration {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.Millisecond
	case *format.MicroSeconds:
		return time.Microsecond
	default:
		return time.Nanosecond
	}
}

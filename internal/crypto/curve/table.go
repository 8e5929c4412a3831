package curve

import (
	"crypto/subtle"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/must"
)

// A scalar is 64 signed digits in base 16. Digit rowIndex*passCount+pass is
// looked up in row rowIndex, and the passes are combined by Horner's rule.
const (
	digitBits  = 4
	digitCount = 8 * ScalarSize / digitBits
	maxDigit   = 1 << (digitBits - 1)
	passCount  = laneCount
	rowCount   = digitCount / passCount
)

// curveD is the constant d = -121665/121666 of the curve equation.
var curveD = func() *field.Element {
	d := new(field.Element).Mult32(one, 121666)
	return d.Negate(d.Mult32(d.Invert(d), 121665))
}()

// tableEntry is the point (x, y) as y+x, y-x and 2dxy.
type tableEntry struct{ sum, difference, product field.Element }

func newTableEntry(point *affinePoint) (entry tableEntry) {
	entry.sum.Add(&point.y, &point.x)
	entry.difference.Subtract(&point.y, &point.x)
	entry.product.Multiply(entry.product.Multiply(&point.x, &point.y), curveD)
	entry.product.Add(&entry.product, &entry.product)
	return entry
}

// Table holds multiples of one point, in 15 KB. It is immutable.
type Table struct {
	// Only the field that the active kernel reads is set.
	rows           *tableRows
	transposedRows *[rowCount]transposedRow //nolint:unused,nolintlint // Only the vector kernel uses it.
}

// tableRows[i][j] is (j+1) * 2^(16i) times a point.
type tableRows [rowCount][maxDigit]tableEntry

// transposedRow is a row of tableRows, indexed by coordinate, limb and column.
type transposedRow = [3][limbCount][maxDigit]uint32 //nolint:unused,nolintlint // Only the vector kernel uses it.

// Term is the product of Scalar and the point of Table.
type Term struct {
	Scalar *edwards25519.Scalar
	Table  *Table
}

// NewTable costs about as much as two multiplications without a table.
func NewTable(point *edwards25519.Point) *Table {
	multiples := make([]edwards25519.Point, rowCount*maxDigit)
	pointers := make([]*edwards25519.Point, len(multiples))
	base := new(edwards25519.Point).Set(point)
	for start := 0; start < len(multiples); start += maxDigit {
		pointers[start] = multiples[start].Set(base)
		for index := start + 1; index < start+maxDigit; index++ {
			pointers[index] = multiples[index].Add(pointers[index-1], base)
		}
		doubleRepeatedly(base, passCount*digitBits)
	}
	rows := new(tableRows)
	for index, multiple := range convertToAffine(pointers) {
		rows[index/maxDigit][index%maxDigit] = newTableEntry(&multiple)
	}
	return activeKernel.newTable(rows)
}

func doubleRepeatedly(point *edwards25519.Point, count int) {
	for range count {
		point.Double(point)
	}
}

// SumTerms returns the sum of terms, in constant time.
func SumTerms(terms ...Term) *edwards25519.Point { return sumTerms(terms, true) }

// SumPublicTerms returns the sum of terms. Its timing depends on their scalars.
func SumPublicTerms(terms ...Term) *edwards25519.Point { return sumTerms(terms, false) }

func sumPassesPortable(terms []Term, isSecret bool) (passes [passCount]accumulator) {
	for pass := range passes {
		passes[pass] = accumulator{y: *one, z: *one}
	}
	for _, term := range terms {
		for index, digit := range computeDigits(term.Scalar) {
			row, sum := &term.Table.rows[index/passCount], &passes[index%passCount]
			switch {
			case isSecret:
				sum.addSecretMultiple(row, digit)
			case digit > 0:
				sum.addEntry(&row[digit-1])
			case digit < 0:
				entry := row[-digit-1]
				entry.negateIf(1)
				sum.addEntry(&entry)
			}
		}
	}
	return passes
}

func sumTerms(terms []Term, isSecret bool) *edwards25519.Point {
	passes, total := activeKernel.sumPasses(terms, isSecret), edwards25519.NewIdentityPoint()
	for pass := passCount - 1; pass >= 0; pass-- {
		total.Add(total, passes[pass].convertToPoint(new(edwards25519.Point)))
		if pass > 0 {
			doubleRepeatedly(total, digitBits)
		}
	}
	return total
}

// computeDigits returns digits from -8 to 7, least significant first, in
// constant time. No carry remains, because scalar is below 2^253.
func computeDigits(scalar *edwards25519.Scalar) (digits [digitCount]int8) {
	encoded := scalar.Bytes()
	var carry int8
	for index := range digits {
		digit := int8(encoded[index/2]>>(index%2*digitBits)&0xf) + carry
		carry = (digit + maxDigit) >> digitBits
		digits[index] = digit - carry<<digitBits
	}
	return digits
}

// negateIf negates e if condition is 1, in constant time.
func (e *tableEntry) negateIf(condition int) {
	e.sum.Swap(&e.difference, condition)
	e.product.Select(new(field.Element).Negate(&e.product), &e.product, condition)
}

// accumulator is a point in extended coordinates.
type accumulator struct{ x, y, z, t field.Element }

func (p *accumulator) convertToPoint(output *edwards25519.Point) *edwards25519.Point {
	return must.Get(output.SetExtendedCoordinates(&p.x, &p.y, &p.z, &p.t))
}

// addSecretMultiple adds digit * row[0]. It reads every entry of row.
func (p *accumulator) addSecretMultiple(row *[maxDigit]tableEntry, digit int8) {
	signMask := digit >> 7
	magnitude := uint8((digit ^ signMask) - signMask)
	entry := tableEntry{sum: *one, difference: *one}
	for index := range row {
		isMatch := subtle.ConstantTimeByteEq(magnitude, uint8(index+1))
		entry.sum.Select(&row[index].sum, &entry.sum, isMatch)
		entry.difference.Select(&row[index].difference, &entry.difference, isMatch)
		entry.product.Select(&row[index].product, &entry.product, isMatch)
	}
	entry.negateIf(int(signMask & 1))
	p.addEntry(&entry)
}

// addEntry is the complete addition of RFC 8032, section 5.1.4, with Z2 = 1.
func (p *accumulator) addEntry(entry *tableEntry) {
	var a, b, c, d, e, f, g, h field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), &entry.difference)
	b.Multiply(b.Add(&p.y, &p.x), &entry.sum)
	c.Multiply(&p.t, &entry.product)
	d.Add(&p.z, &p.z)
	e.Subtract(&b, &a)
	f.Subtract(&d, &c)
	g.Add(&d, &c)
	h.Add(&b, &a)
	p.x.Multiply(&e, &f)
	p.y.Multiply(&g, &h)
	p.t.Multiply(&e, &h)
	p.z.Multiply(&f, &g)
}

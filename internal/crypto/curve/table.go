package curve

import (
	"crypto/subtle"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/radix"
	"meridian.example/meridian/internal/must"
)

// portablePassCount is the pass count of the portable kernel. Digit rowIndex*passCount+pass of a
// scalar is looked up in row rowIndex of a Table, and the passes are combined by Horner's rule.
const portablePassCount = 4

// tableEntry is the point (x, y) as y+x, y-x and 2dxy.
type tableEntry struct{ sum, difference, product field.Element }

func newTableEntry(point *affinePoint) (entry tableEntry) {
	entry.sum.Add(&point.y, &point.x)
	entry.difference.Subtract(&point.y, &point.x)
	entry.product.Multiply(entry.product.Multiply(&point.x, &point.y), radix.CurveD)
	entry.product.Add(&entry.product, &entry.product)
	return entry
}

// Table holds multiples of one point, in at most 18 KB. It is immutable.
type Table struct {
	// Only the field that the active kernel reads is set.
	rows       []tableRow
	vectorRows []radix.Row //nolint:unused,nolintlint // Only a build with the vector kernels uses it.
}

// tableRow number i holds 1 to radix.MaxDigit times 16^(passCount*i) times a point.
type tableRow [radix.MaxDigit]tableEntry

// Term is the product of Scalar and the point of Table.
type Term struct {
	Scalar *edwards25519.Scalar
	Table  *Table
}

// NewTable costs about as much as two multiplications without a table.
func NewTable(point *edwards25519.Point) *Table { return activeKernel.newTable(point) }

func computeTableRows(point *edwards25519.Point, passCount int) []tableRow {
	rows := make([]tableRow, radix.DigitCount/passCount)
	multiples := make([]edwards25519.Point, len(rows)*radix.MaxDigit)
	pointers := make([]*edwards25519.Point, len(multiples))
	base := new(edwards25519.Point).Set(point)
	for start := 0; start < len(multiples); start += radix.MaxDigit {
		pointers[start] = multiples[start].Set(base)
		for index := start + 1; index < start+radix.MaxDigit; index++ {
			pointers[index] = multiples[index].Add(pointers[index-1], base)
		}
		doubleRepeatedly(base, passCount*radix.DigitBits)
	}
	for index, multiple := range convertToAffine(pointers) {
		rows[index/radix.MaxDigit][index%radix.MaxDigit] = newTableEntry(&multiple)
	}
	return rows
}

func doubleRepeatedly(point *edwards25519.Point, count int) {
	for range count {
		point.Double(point)
	}
}

// SumTerms returns the sum of terms, in constant time.
func SumTerms(terms ...Term) *edwards25519.Point { return SumTermLists(terms)[0] }

// SumTermLists returns SumTerms of each list. Up to eight lists share the fixed cost of a sum.
func SumTermLists(lists ...[]Term) []*edwards25519.Point { return activeKernel.sumTerms(lists, true) }

// SumPublicTerms returns the sum of terms. Its timing depends on their scalars.
func SumPublicTerms(terms ...Term) *edwards25519.Point {
	return activeKernel.sumTerms([][]Term{terms}, false)[0]
}

func sumTermsPortable(terms []Term, isSecret bool) *edwards25519.Point {
	var passes [portablePassCount]accumulator
	for pass := range passes {
		passes[pass] = accumulator{y: *one, z: *one}
	}
	for _, term := range terms {
		for index, digit := range radix.ComputeDigits(term.Scalar) {
			row, sum := &term.Table.rows[index/portablePassCount], &passes[index%portablePassCount]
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
	total := edwards25519.NewIdentityPoint()
	for pass := portablePassCount - 1; pass >= 0; pass-- {
		total.Add(total, passes[pass].convertToPoint(new(edwards25519.Point)))
		if pass > 0 {
			doubleRepeatedly(total, radix.DigitBits)
		}
	}
	return total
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
func (p *accumulator) addSecretMultiple(row *tableRow, digit int8) {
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
